"""A node's sandboxes, with the test playing both the controller and the host."""

import asyncio
import itertools
import re
import signal
import tempfile
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import msgspec
import psutil

from stoker.config import ClusterConfig, InstanceConfig, NodeConfig, TenantConfig
from stoker.context import NodeContext
from stoker.ledger.interface import LedgerUnavailable, Put, Range
from stoker.ledger.memory import MemoryLedger
from stoker.protocol import stored
from stoker.protocol.bindings import Binding, binding_key, revocation_key
from stoker.protocol.outcomes import Failure, OutcomeStatus
from stoker.protocol.signals import Hint
from stoker.protocol.steps import Invoke, Run, Target
from stoker.sandbox.node import open_sandboxes

APP = str(Path(__file__).with_name("tools_app.py"))
ME, BOX = "me", "box"
_keys = itertools.count()
_DATA = tempfile.TemporaryDirectory()


class CuttableLedger(MemoryLedger):
    cut = False

    async def read(self, ranges):
        return (await self.txn([], [], ranges)).reads

    async def txn(self, guards, writes, reads=()):
        if self.cut:
            raise LedgerUnavailable("cut off")
        return await super().txn(guards, writes, reads)


def step(
    name, args=None, *, target=None, timeout_s=None, key=None, session="s", instance=BOX, tenant=""
):
    invoke = Invoke(name, msgspec.json.encode(args or {}), "1", target, tenant)
    return Run(instance, key or f"k{next(_keys)}", 0, 1, 1, session, invoke, timeout_s, Hint())


def on(order, after=None, *, fence=1, send_state=False, object_id="o"):
    """The target of call number `order`, on the state that the result `after` left."""
    version = after.state_version if after else ""
    return Target(object_id, fence, order, b"{}", version, after.state if send_state else None)


def value(result):
    assert result.status is OutcomeStatus.OK, result.value
    return msgspec.json.decode(result.value)


def failure(result):
    assert result.status is OutcomeStatus.FAILED, result.value
    return msgspec.json.decode(result.value, type=Failure)


def alive(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def forker_of(worker):
    """The worker's parent is its reaper."""
    return psutil.Process(worker).parent().parent()


async def kill_forker_and_all_workers(worker):
    """Also the process that stands by for the forker, so that the app is imported again."""
    standby = (forker := forker_of(worker)).parent()
    forker.suspend()  # So that it forks no more.
    while forker.status() != psutil.STATUS_STOPPED:
        pass
    family = [standby, *standby.children(recursive=True)]
    for process in family:
        with suppress(psutil.NoSuchProcess):
            process.kill()
    await until(lambda: not any(alive(process.pid) for process in family))


def doomed(pid):
    """Whether it can never run another instruction. Dying can take it any time."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True
    pending = (int(mask, 16) for mask in re.findall(r"(?:Sig|Shd)Pnd:\s(\w+)", status))
    return any(mask >> (signal.SIGKILL - 1) & 1 for mask in pending) or not alive(pid)


async def until(condition, timeout_s=60):
    async with asyncio.timeout(timeout_s):
        while not (found := condition()):  # noqa: ASYNC110
            await asyncio.sleep(0.005)
    return found


async def pids_in(path, count=1):
    path = Path(path)
    await until(lambda: path.exists() and path.read_text().count("\n") >= count)
    return [int(line) for line in path.read_text().split()]


class Rig:
    def __init__(self, make, app, slots, tenants=()):
        self.ledger = CuttableLedger()
        instances = [InstanceConfig(name=BOX, slots=slots)]
        node = NodeConfig(name="n", role="instances", address="", instances=instances, workers=1)
        named = {name: TenantConfig() for name in tenants}
        cluster = ClusterConfig(app=app, data=_DATA.name, tenants=named)
        self.ctx = NodeContext(cluster, node, ME, None, self.ledger, None)
        self.boxes = make(self.ctx)
        self.freed = []
        self._answers = {}

    def start(self, run):
        answer = self._answers[run.key] = asyncio.get_running_loop().create_future()
        self.boxes.start(run)
        return answer

    def call(self, *args, **options):
        return self.start(step(*args, **options))

    def abort(self, run):
        del self._answers[run.key]
        self.boxes.abort(run)

    async def time_out_once_started(self, name, started, count=1):
        """Its timeout passes when it has noted its pid, however slow or stalled the machine is."""
        answer = self.call(name, {"started": started}, timeout_s=3600)
        pids = await pids_in(started, count)
        self.time_out()
        return await answer, pids[-1]

    def time_out(self):
        """Pass the only timeout that is set."""
        ((due, (timer, _)),) = self.boxes._due.items()
        timer.cancel()
        self.boxes._time_out(due)

    async def until_no_worker_is_starting(self):
        await until(lambda: not any(crew.starting for crew in self.boxes._runner._crews))

    def finished(self, run, result):
        self._answers.pop(run.key).set_result(result)

    def needs_state(self, run):
        self.finished(run, "needs state")

    def unbound(self, run):
        self.finished(run, "unbound")

    def released(self, instance, session, shard, fence, saved):
        self.freed.append((session, fence))

    def bind(self, fence=1, session="s", incarnation=ME):
        binding = Binding(session, BOX, incarnation, fence)
        self.ledger.apply([], [Put(binding_key(session), stored.encode(binding))], [])
        return binding

    def revoke(self, binding):
        revocation = Put(revocation_key(binding), stored.encode(binding))
        self.ledger.apply([], [Range.key(binding_key(binding.session)), revocation], [])


@asynccontextmanager
async def sandboxes(make=open_sandboxes, app=APP, slots=8, tenants=()):
    rig = Rig(make, app, slots, tenants)
    async with asyncio.TaskGroup() as tasks:
        running = tasks.create_task(rig.boxes.run(rig))
        await until(lambda: rig.boxes.serving)
        yield rig
        rig.boxes.state.check_invariants()
        running.cancel()
