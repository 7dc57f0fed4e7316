"""Trials with the log in frames, and a checker of each rule in journal/log-in-frames.md.

The checker keeps its own account of which pieces have committed and have not been trimmed. It knows
the keys and the frames that hosts send, and nothing of the code that writes or reads them.
"""

import asyncio
from contextlib import ExitStack, contextmanager
from random import Random
from unittest.mock import patch

import msgspec
from msgspec.structs import replace

from stoker.frames import codec
from stoker.frames.messages import DescribeFrames
from stoker.host.shards.compaction import Compactor
from stoker.host.storage.records import Head, log_key, log_prefix
from stoker.ledger.frame_keys import Sources
from stoker.ledger.interface import Put
from stoker.protocol import stored
from tests.sim.custody import _names_in
from tests.sim.moving import MovingTrial, run_moving_trial
from tests.sim.trial import Trial, run_trial

# Small values make rare work common: new files, trims of several steps, and copies to keys.
KNOBS = {
    "stoker.frames.journal.SEGMENT_BYTES": 2000,
    "stoker.frames.journal.SEGMENT_S": 0.5,
    "stoker.frames.server.LOOK_EVERY_S": 0.5,
    "stoker.frames.server.IDLE_LOG_S": 2.0,
    "stoker.frames.server._ANSWER_PLACES": 3,
    "stoker.host.storage.frame_writer.REST_S": 0.3,
    "stoker.host.shards.compaction.TRIM_KEYS": 3,
    "stoker.host.shards.frames.FRAMED_S_MAX": 0.0,
}
DRAINED_WITHIN_S = 150.0
_TIP = b"frames/tip/"
_CHECKERS = {}
"""Of each process's cell, by its incarnation."""


class FrameChecker:
    """Of one ledger."""

    def __init__(self, ledger, custody, disk_storm, expect):
        self.sent = {}
        """Each frame that a host has made, and its bytes, by its log and number."""
        self.live = {}
        """The shard, frame and value of each piece that a new owner would need, by its key."""
        self._ledger, self._items, self._apply = ledger, ledger.store.items, ledger.store.apply
        self._custody, self._storm, self._expect = custody, disk_storm, expect
        self._made_good, self._frozen, self._tips = 0, {}, {}
        ledger.store.apply = self._applying

    def on_append(self, frame):
        made = frame, codec.encode(frame)
        name = frame.log, frame.number
        self._expect("two_contents", name, self.sent.setdefault(name, made) == made, True)

    def sources(self, shard):
        value = self._items.get(b"frames/sources/%04d" % shard)
        return stored.decode(value, Sources) if value else Sources()

    def log_of(self, shard):
        """All that an heir should find of it."""
        floor, prefix = log_key(shard, self.sources(shard).trimmed), log_prefix(shard)
        keys = {key: value for key, value in self._items.items() if key.startswith(prefix)}
        pieces = {key: it[2] for key, it in self.live.items() if it[0] == shard}
        return {key: value for key, value in (keys | pieces).items() if key > floor}

    def is_copy(self, write):
        """It writes as a key what the shard's log already has, byte for byte."""
        shard = write[0].startswith(b"log/") and int(write[0].split(b"/")[1])
        return isinstance(write, Put) and self.log_of(shard).get(write.key) == write.value

    def on_read(self, log, found):
        head = stored.decode(self._items[b"head/%04d" % log.shard], Head)
        if head.epoch == log.head.epoch and found != sorted(self.log_of(log.shard).items()):
            self._expect(
                "misread_log", log.shard, len(found), f"{len(self.log_of(log.shard))} items"
            )

    def _applying(self, guards, writes, reads=()):
        outcome = self._apply(guards, writes, reads)
        if not (outcome.ok and any(it[0].startswith((b"frames/", b"log/")) for it in writes)):
            return outcome
        for write in writes:
            if not isinstance(write, Put):
                for key in [key for key in self.live if write.start <= key < write.end]:
                    del self.live[key]
            elif write.key in self.live:
                self._expect("wrong_copy", write.key, write.value, self.live.pop(write.key)[2])
            elif write.key.startswith(_TIP) and (number := stored.decode(write.value, int)):
                log = write.key[len(_TIP) :].decode()
                for each in range(self._tips.get(log, 0) + 1, number + 1):
                    self._on_tip(log, each)
                self._expect("tip_went_back", log, number > self._tips.get(log, 0), True)
                self._tips[log] = number
        self._check_named()
        return outcome

    def _on_tip(self, log, number):
        if (log, number) not in self.sent or not self._is_safe((log, number)):
            self._expect("early_tip", (log, number), "no majority has synced it", "a majority")
        for piece in self.sent[log, number][0].pieces if (log, number) in self.sent else ():
            head = stored.decode(self._items[b"head/%04d" % piece.shard], Head)
            writer = log.rpartition(".")[0], piece.seq >> 36
            self._expect("unfenced_piece", (log, number), writer, (head.owner, head.epoch))
            key = log_key(piece.shard, piece.seq)
            self._expect("landed_twice", key, key in self._items or key in self.live, False)
            self.live[key] = piece.shard, (log, number), piece.value
            self._custody._name(key, _names_in(msgspec.msgpack.decode(piece.value[1:])))

    def _check_named(self):
        sources = {shard: self.sources(shard) for shard in {it[0] for it in self.live.values()}}
        for key, (shard, (log, number), _) in list(self.live.items()):
            if key <= log_key(shard, sources[shard].trimmed):
                del self.live[key]
                self._custody._name(key, [])
                continue
            named = any(
                it.log == log and it.first <= number <= it.last for it in sources[shard].spans
            )
            self._expect("unnamed_piece", key, named and _TIP + log.encode() in self._items, True)

    def _keeps(self, member, name):
        return member.disk.segments.keeps(self.sent[name][1])

    def _losses(self):
        return sum(self._ledger.counters[f"disks_{how}"] for how in ("empty", "old", "corrupt"))

    def _is_safe(self, name):
        """A member that lost its disk is excused only until it says that it could vote."""
        members, spoiled = self._ledger.disks.members, self._storm.spoiled
        excused = spoiled if self._made_good < self._losses() else None
        return 2 * sum(it is excused or self._keeps(it, name) for it in members) > len(members)

    async def watch(self):
        while True:
            await asyncio.sleep(0.5)
            if (member := self._storm.spoiled) and not member.process.dead:
                server = self._ledger.frames.servers[member]
                if not (await server._answer(DescribeFrames())).state.awaited:
                    self._made_good = self._losses()
            names = dict.fromkeys(name for _, name, _ in self.live.values())
            lost = [name for name in names if not self._is_safe(name)]
            self._expect("lost_frame", "live frames on no majority", lost, [])
            self._check_laggards(names)

    def _check_laggards(self, names):
        """A forced start could take the ledger back to such a member's copy."""
        earlier, self._frozen = self._frozen, {}
        for member, lag in self._storm.frozen.items():
            if member is not self._storm.spoiled:
                same_lag, kept = earlier.get(member, (None, []))
                kept = kept if same_lag is lag else [n for n in names if self._keeps(member, n)]
                self._frozen[member] = lag, kept
                gone = [name for name in kept if not self._keeps(member, name)]
                self._expect("unsafe_to_force", member.name, gone, [])

    def leftovers(self):
        files = [it.name for it in self._ledger.disks.members if it.disk.segments.numbers()]
        return [*files, *(key for key in self._items if key.startswith(b"frames/sources/"))]


class FramedTrial(Trial):
    frame_log = True

    def __init__(self, seed, **options):
        super().__init__(seed, **options)
        cluster, build = self.cluster, self.cluster._build
        parts = zip(cluster.ledgers, self.custodies, self.disk_storms, strict=True)
        self.checkers = [FrameChecker(*each, self.evidence.expect) for each in parts]
        self._watches = [asyncio.create_task(each.watch()) for each in self.checkers]

        def watched(ctx):
            frames, append = ctx.ledger.frames, ctx.ledger.frames.append

            def noting(frame):
                self.checkers[ctx.node.cell].on_append(frame)
                return append(frame)

            frames.append = noting
            _CHECKERS[ctx.incarnation] = self.checkers[ctx.node.cell]
            return build(ctx)

        cluster._build = watched

    async def fault_switch(self, for_s):
        """A host restarts with the switch the other way, so that logs mix keys and frames."""
        cluster, name = self.cluster, self.rng.choice(("host-0", "host-1"))
        self.note("switch", name)
        cluster.kill(name)
        await asyncio.sleep(for_s / 4)
        config, cluster.config = cluster.config, replace(cluster.config, frame_log=False)
        cluster.start(name)
        cluster.config = config
        await asyncio.sleep(for_s)
        await self.harm("kill", "host", [name], for_s / 4)

    async def _expect_no_bindings(self):
        await super()._expect_no_bindings()
        if self.rng.random() < 0.2:
            await self._expect_no_frames()

    async def _expect_no_frames(self):
        until_s = self.now() + DRAINED_WITHIN_S
        while (left := [it for each in self.checkers for it in each.leftovers()]) and (  # noqa: ASYNC110
            self.now() < until_s
        ):
            await asyncio.sleep(1)
        self.evidence.expect("leak", "frames", left, [])


class FramedMovingTrial(MovingTrial, FramedTrial):
    def __init__(self, seed):
        super().__init__(seed)
        keys_of = self.crossings._keys

        def with_pieces(cell, shard):
            keys = {k: v for k, v in keys_of(cell, shard).items() if not k.startswith(b"log/")}
            return keys | self.checkers[cell].log_of(shard)

        self.crossings._keys = with_pieces
        self.crossings.is_copy = lambda cell, write: self.checkers[cell].is_copy(write)


@contextmanager
def _knobs(seed):
    knobs, inherit = Random(f"frame knobs {seed}"), Compactor.inherit

    def checked(self, found, *rest):
        _CHECKERS[self._shard.log.head.owner].on_read(self._shard.log, found)
        inherit(self, found, *rest)

    with patch.dict(_CHECKERS), ExitStack() as turned:
        turned.enter_context(patch.object(Compactor, "inherit", checked))
        for name, value in KNOBS.items():
            if knobs.random() < 0.6:
                turned.enter_context(patch(name, value))
        yield


def run_framed_trial(seed, script=FramedTrial.storm):
    with _knobs(seed):
        return run_trial(seed, script, kind=FramedTrial)


def run_framed_moving_trial(seed):
    with _knobs(seed):
        return run_moving_trial(seed, FramedMovingTrial)
