"""One seeded run: clients use the app while faults rain, then all heals and must finish."""

import asyncio
import traceback
from collections import Counter
from contextlib import ExitStack, asynccontextmanager, suppress
from dataclasses import dataclass
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

from stoker import sim
from stoker.client.errors import SessionFailed
from stoker.config import InstanceConfig, NodeConfig
from stoker.control.node import InstanceNode
from stoker.errors import Conflict, NotFound, Refused
from stoker.policy.registry import load_policy
from stoker.protocol.grace import CLOCK_MARGIN
from stoker.protocol.requests import Provisional
from stoker.sim.ledger import LEDGER
from tests.sim.app import SPEC, Sampler, make_app
from tests.sim.copies import checking_copies
from tests.sim.custody import watch_blobs
from tests.sim.disks import DiskStorm
from tests.sim.evidence import Evidence
from tests.sim.fickle import FICKLE

SESSIONS = 6
STORM_S = 40.0
FINISH_WITHIN_S = 400.0
"""Counted from the healing of the last fault."""
STALL_MAX_S = 25.0
"""After healing, how long the cluster may go without resolving anything. A call takes up to 10."""

# Small values make rare work common: compaction, eviction, and records that go to blobs.
KNOBS = {
    "stoker.host.shards.manager.COMPACT_EVERY_S": 2.0,
    "stoker.host.shards.manager.EVICT_AFTER_S": 1.0,
    "stoker.host.shards.compaction.CHUNKS_MAX": 2,
    "stoker.host.shards.manager.SWEEP_EVERY_S": 2.0,
    "stoker.host.shards.owned.UNLOAD_SESSIONS": 1,
    "stoker.host.shards.owned.UNLOAD_GAP_S": 0.3,
    "stoker.host.storage.log.SPILL_BYTES": 150,
    "stoker.host.storage.chunks.PART_BYTES": 500,
    "stoker.host.storage.chunks.INLINE_BYTES_MAX": 400,
    "stoker.host.core.sessions.LONG_SLEEP_S": 0.5,
    "stoker.sandbox.node.SWEEP_S": 2.0,
    "stoker.host.shards.recovery.SLICE_BYTES": 10_000,
    "stoker.host.shards.recovery.SLICE_GAP_S": 0.2,
    "stoker.host.shards.recovery.READ_SESSIONS": 1,
    "stoker.blobs.server.KEEP_S": 1.0,
    "stoker.host.standby.choice.DEAR_S": 0.0,
    "stoker.host.standby.choice.WORKED_S": 0.0,
    "stoker.host.standby.feeder.PART_BYTES": 300,
    "stoker.host.shards.rows.ROWS_A_READ": 1,
    "stoker.host.shards.rows.HEAD_START_LOOK_S": 1.0,
}
NO_TRACEBACKS = SimpleNamespace(format_exception=lambda error: [repr(error)])


@dataclass
class Verdict:
    violations: dict[str, str]
    counters: Counter
    evidence: Evidence
    faults: list[str]


def instances(n):
    return [
        InstanceConfig(name=f"model-{n}", pool="model", slots=SPEC.slots),
        InstanceConfig(name=f"sandbox-{n}", slots=4),
    ]


class Trial:
    frame_log = False

    def __init__(self, seed, policy=None, hosts=None, shards=4, cells=None):
        self.rng = rng = Random(seed)
        self.now = asyncio.get_running_loop().time
        self.evidence = Evidence(self.now)
        self.engines, self.faults = {}, []
        config = sim.layout(
            "trial",
            [instances(n) for n in range(3)],
            hosts=hosts or rng.randint(2, 3),
            globals_=2,
            shards=shards,
            cells=cells or rng.choice((1, 1, 1)),
            frame_log=self.frame_log,
        )
        policy = policy or rng.choice((FICKLE, FICKLE, load_policy("aware")))
        weather = sim.Weather(  # slow weather widens the windows that a fault can fall into
            latency_s=rng.choice((0.0002, 0.005, 0.02)),
            commit_s=rng.choice((0.002, 0.03, 0.08)),
            torn_reads=rng.random() < 0.5,
            skew_s=rng.choice((0, 0, 3)),
            copying=True,
            member_disks=seed % 3 == 2 or self.frame_log,
            frame_servers=self.frame_log,
        )
        self.lasting = ExitStack()
        app = make_app(self.evidence)
        self.cluster = sim.SimCluster(config, app, self._engine, seed, policy, weather)
        self.custodies = watch_blobs(self.cluster, self.evidence)
        self.disk_storms = []
        for ledger, custody in zip(self.cluster.ledgers, self.custodies, strict=True):
            if disks := ledger.disks:
                self.disk_storms.append(
                    DiskStorm(disks, disks.rng, self.evidence.expect, self.note)
                )
                custody.on_commit = self.disk_storms[-1].note_commit

    def _engine(self, config):
        self.engines[config.name] = Sampler(config, self.evidence)
        return self.engines[config.name]

    # Clients

    async def converse(self, name, rng):
        client = self.cluster.client(name, timeout_s=None)
        transcript = self.evidence.transcripts[name]
        await asyncio.sleep(rng.uniform(0, STORM_S / 3))
        session = await client.open("assistant", id=name, stream=rng.random() < 0.3)
        requests = [f"request-{n}" for n in range(rng.randint(1, 4))]
        try:
            for request in [*requests, "bye"]:
                await session.send(request, id=request)
                transcript.acknowledged.append(request)
                if rng.random() < 0.2:
                    await session.send(request, id=request)
                if rng.random() < 0.06:
                    await asyncio.sleep(rng.uniform(0, 3))
                    await rng.choice((session.cancel, session.close))()
                    break
                while rng.random() < 0.8 and not self._answered(transcript, request):
                    transcript.events.append((await session.next_event()).value)
                await asyncio.sleep(rng.choice((0, 0, 1, 8)))
        except Refused:
            self.evidence.refusals.append(name)
        except NotFound:
            self.evidence.expect("lost_value", name, "no such session", "the one that was opened")
            raise
        except Conflict:
            self.evidence.expect("wrong_ending", name, request, "bye")
        transcript.ending = await self._read_to_end(session, transcript.events)
        await client.close()

    @staticmethod
    def _answered(transcript, request):
        return any(event.get("request") == request for event in transcript.events)

    async def _read_to_end(self, session, events):
        with suppress(SessionFailed):
            async for item in session.stream():
                if not isinstance(item, Provisional):
                    events.append(item.value)
        status = await session.status()
        if status.state in ("failed", "parked"):
            self.evidence.expect(status.state, session.id, status.error, None)
        return status.state, bytes(status.result or b"")

    async def reread(self):
        """Kill every node at once, and see that all that was confirmed is still there."""
        nodes = list(self.cluster.running)
        await self.cluster.fault("kill", "host", nodes, 0.1)
        client = self.cluster.client("auditor", timeout_s=None)
        for name, transcript in self.evidence.transcripts.items():
            events = []
            transcript.reread = events, await self._read_to_end(client.session(name), events)

    # Faults

    async def storm(self):
        rng, weather = self.rng, self.cluster.weather
        kinds = [getattr(self, name) for name in dir(self) if name.startswith("fault_")]
        kinds = rng.sample(kinds, rng.randint(2, len(kinds))) + [self.fault_node] * 3
        for knob in ("loss", "duplication", "reordering", "ledger_timeouts"):
            setattr(weather, knob, rng.choice((0, 0, 0.01, 0.1)))
        gap_s, until_s = rng.choice((0.7, 2, 5)), self.now() + STORM_S
        async with asyncio.TaskGroup() as faults:
            for each in self.disk_storms:
                faults.create_task(each.storm(STORM_S))
            while self.now() < until_s:
                await asyncio.sleep(rng.expovariate(1 / gap_s))
                for_s = rng.choice((0.05, 0.5, 1.5, 4, 8)) * rng.uniform(0.7, 1.4)
                faults.create_task(rng.choice(kinds)(for_s))
            weather.loss = weather.duplication = weather.reordering = weather.ledger_timeouts = 0
        if rng.random() < 0.4:
            self.leave_broken()

    def leave_broken(self):
        """A host and a node stay faulty until the sessions have finished without them."""
        host, node, cut = "host-0", "instances-0", self.cluster.network.cut
        for victim, others in ((host, ("host-1", node, "instances-1")), (node, ("host-1",))):
            do = self.rng.choice(("kill", "pause", "isolate", "mute", "cut", "cut", "cut"))
            sides = self.rng.sample([[victim], [self.rng.choice((LEDGER, *others))]], 2)
            self.note("to the end:", do, sides if do == "cut" else victim)
            fault = cut(*sides) if do == "cut" else self.cluster.faulty(do, "node", [victim])
            self.lasting.enter_context(fault)

    def note(self, *what):
        self.faults.append(f"{self.now():8.3f} {' '.join(map(str, what))}")

    def nodes(self, count):
        return self.rng.sample([node.name for node in self.cluster.config.nodes], count)

    async def harm(self, do, target, victims, for_s, count=1):
        self.note(do, target, victims, count, f"for {for_s:.2f}")
        await self.cluster.fault(do, target, victims, for_s, count)

    async def fault_node(self, for_s):
        do = self.rng.choice(("kill", "kill", "pause", "pause", "isolate", "mute"))
        await self.harm(do, "node", self.nodes(1), for_s)

    async def fault_many(self, for_s):
        count = self.rng.randint(2, len(self.cluster.config.nodes))
        await self.harm(self.rng.choice(("kill", "pause")), "node", self.nodes(count), for_s)

    async def fault_split(self, for_s):
        await self.harm("split", "", [*self.nodes(self.rng.randint(1, 4)), "s0", "s1"], for_s)

    async def fault_ledger(self, for_s):
        target = self.rng.choice(("ledger-leader", "ledger"))
        await self.harm("kill", target, [], for_s, count=self.rng.randint(1, 3))

    async def fault_one_way(self, for_s):
        sides = [self.nodes(self.rng.randint(1, 3)), self.rng.choice(([LEDGER], self.nodes(3)))]
        self.rng.shuffle(sides)
        self.note("cut", *sides, f"for {for_s:.2f}")
        with self.cluster.network.cut(*sides):
            await asyncio.sleep(for_s)

    async def fault_engine(self, for_s):
        name = self.rng.choice(list(self.engines))
        self.note("engine down", name, f"for {for_s:.2f}")
        engine = self.engines[name]
        engine.drop_cache()
        engine.outages += 1
        await asyncio.sleep(for_s)
        engine.outages -= 1

    async def fault_drain(self, for_s):
        name = self.rng.choice(("host-0", "host-1", "instances-1", "model-0", "sandbox-0"))
        self.note("drain", name, f"for {for_s:.2f}")
        operator = self.cluster.client("operator", timeout_s=None)
        await operator.drain(name)
        await asyncio.sleep(for_s)
        await operator.drain(name, undo=True)

    async def fault_churn(self, for_s):
        """Hosts stall in turn, so that a takeover meets the next."""
        for n in range(4):
            await self.harm("pause", "host", [f"host-{n % 2}"], self.rng.uniform(1, 2.5))
            await asyncio.sleep(self.rng.uniform(0, for_s / 8))

    async def fault_deploy(self, for_s):
        if self.cluster.app.version == "1":
            self.cluster.app = make_app(self.evidence, [self.cluster.app])
            for name in self.nodes(len(self.cluster.config.nodes)):
                await self.harm("kill", "deploy", [name], for_s / 8)
                await asyncio.sleep(for_s / 4)

    async def fault_join(self, for_s):
        nodes = self.cluster.config.nodes
        if len(nodes) < 10:
            role, n = self.rng.choice(("host", "instances")), len(nodes)
            carried = instances(n) if role == "instances" else []
            name = f"{role}-{n}"
            self.note("join", name)
            nodes.append(NodeConfig(name=name, role=role, address=name, instances=carried))
            self.cluster.start(name)

    # The run

    @asynccontextmanager
    async def talking(self):
        """Clients talk during the block. After it, they must all finish."""
        async with self.cluster:
            rngs = {f"s{n}": Random(self.rng.random()) for n in range(SESSIONS)}
            clients = {asyncio.create_task(self.converse(*each)): each[0] for each in rngs.items()}
            watches = [asyncio.create_task(each.watch()) for each in self.disk_storms]
            yield
            with self.lasting:
                finished = await self._finish(clients)
            if finished:
                await self._expect_nothing_held()
                async with asyncio.timeout(60):
                    await self.reread()
                await self._expect_no_bindings()
            for each, watch in zip(self.disk_storms, watches, strict=True):
                await each.expect_whole()
                watch.cancel()

    async def _finish(self, clients):
        healed_s, pending = self.now(), clients
        while pending:
            resolved = len(self.evidence.resolved_at)
            done, pending = await asyncio.wait(pending, timeout=STALL_MAX_S)
            for client in done:
                client.result()
            stalled = not done and resolved == len(self.evidence.resolved_at)
            if pending and (stalled or self.now() > healed_s + FINISH_WITHIN_S):
                stuck = sorted(clients[client] for client in pending)
                self.evidence.expect("no_progress", f"at {self.now():.1f}", stuck, [])
                await self._expect_no_message_lost(stuck)
                return False
        return True

    async def _expect_no_message_lost(self, names):
        """A session that waits for a message has had every one that was acknowledged."""
        client = self.cluster.client("auditor")
        for name in names:
            if (await client.session(name).status()).state == "waiting":
                sent = self.evidence.transcripts[name].acknowledged
                labels = (f"{name}/message{turn}" for turn in range(len(sent)))
                lost = [label for label in labels if label not in self.evidence.resolved_at]
                self.evidence.expect("lost_value", name, lost, [])

    # Leaks break no promise, and these are the only checks that look inside.

    async def _expect_no_bindings(self):
        """Only a holder that is gone is waited for through its grace, as promise 3 needs."""

        def left():
            keys = (key for ledger in self.cluster.ledgers for key in ledger.store.items)
            return [key for key in keys if key.startswith((b"binding/", b"revoked/"))]

        await asyncio.sleep(8)
        live = {up.ctx.incarnation.encode() for up in self.cluster.running.values()}
        if left() and all(
            k.startswith(b"revoked/") and k.split(b"/")[1] not in live for k in left()
        ):
            await asyncio.sleep(CLOCK_MARGIN * self.cluster.config.lease_grace_s)
        self.evidence.expect("leak", "the ledger", left(), [])

    async def _expect_nothing_held(self):
        await asyncio.sleep(6)
        for name, up in self.cluster.running.items():
            if isinstance(up.node, InstanceNode):
                up.node.board.check_invariants()
                self.evidence.expect("leak", name, up.node.board.held(), 0)
        for name, host in self.cluster.hosts.items():
            self.evidence.expect("leak", name, host.stats().pending_futures, 0)


def run_trial(seed, script=Trial.storm, kind=Trial, **options):
    """A crash, of a node or a client, is reported beside what the checkers found up to then."""
    trials, crashes = [], {}

    async def main():
        trials.append(kind(seed, **options))
        with checking_copies(trials[0].evidence):
            async with asyncio.timeout(10 * FINISH_WITHIN_S), trials[0].talking():
                await script(trials[0])

    knobs = Random(f"knobs {seed}")
    with ExitStack() as turned:
        # A stored traceback holds file paths, whose lengths would make a seed differ by checkout.
        turned.enter_context(patch("stoker.workflow.failures.traceback", NO_TRACEBACKS))
        # The watchdog reads real time, so a starved machine could park an agent.
        turned.enter_context(patch("stoker.workflow.replay.watchdog.BLOCKING_S_MAX", float("inf")))
        for name, value in KNOBS.items():
            if knobs.random() < 0.6:
                turned.enter_context(patch(name, value))
        try:
            sim.run(main())
        except Exception as error:
            crashes["crash"] = "".join(traceback.format_exception(_first_cause(error)))
    (trial,) = trials
    violations = trial.evidence.violations() | crashes
    return Verdict(violations, trial.cluster.counters(), trial.evidence, trial.faults)


def _first_cause(error):
    return _first_cause(error.exceptions[0]) if isinstance(error, ExceptionGroup) else error
