"""The frame servers and their client, on simulated disks."""

import asyncio
from random import Random
from unittest.mock import AsyncMock

import pytest
from hypothesis import given
from hypothesis import strategies as st

from stoker import sim
from stoker.cluster.data.lost_frames import cut_logs
from stoker.frames import codec, runs
from stoker.frames.client import CONFIRM_S
from stoker.frames.codec import Birth, Frame, ShardPiece
from stoker.frames.journal import Journal, on_the_loop
from stoker.frames.messages import FramesUnavailable
from stoker.frames.runs import ENDLESS
from stoker.frames.segments import DiskSegments
from stoker.host.storage.merging import read_whole
from stoker.host.storage.records import log_key, log_prefix, log_seq
from stoker.host.storage.sources import ShardSources
from stoker.ledger.frame_keys import FRAME_KEYS, Span, needs_in, open_put, sources_key, tip_put
from stoker.ledger.interface import Put, Range
from stoker.sim.ledger import LedgerClient, SimLedger
from stoker.sim.loop import Process, running_loop
from stoker.sim.network import SimNetwork

LOG = "host.1"
numbers = st.sets(st.integers(1, 30))


@given(numbers, numbers)
def test_runs_agree_with_sets(ones, others):
    left, right = runs.of_numbers(ones), runs.of_numbers(others)
    assert runs.union([*left, *right]) == runs.of_numbers(ones | others)
    assert runs.intersection(left, right) == runs.of_numbers(ones & others)
    assert runs.without(left, right) == runs.of_numbers(ones - others)
    assert list(runs.newest_first(left)) == sorted(ones, reverse=True)


def frame(number, birth=None):
    return Frame(
        LOG, birth or Birth(b"", 2), number, [ShardPiece(number % 2, 10 * number, b"v" * 50)]
    )


async def test_a_damaged_frame_or_a_torn_tail_costs_only_itself(tmp_path):
    data = [codec.encode(frame(n)) for n in range(1, 6)]
    data[1] = data[1][:-1] + b"w"
    DiskSegments(tmp_path).append(1, b"".join(data)[:-3])
    journal = Journal(DiskSegments(tmp_path), on_the_loop, on_the_loop)
    await journal.load()
    assert journal.index.runs_of(LOG) == [(1, 1), (3, 4)]

    (path,) = tmp_path.iterdir()
    path.write_bytes(b"\1" * 20 + path.read_bytes()[20:])
    found = await journal.read_frames(LOG, [*journal.index.frames(LOG, [(1, 5)])])
    assert [place.number for place in found] == [4, 3]
    assert journal.index.runs_of(LOG) == [(3, 4)]


def test_a_log_with_no_tip_is_kept_only_while_it_may_yet_get_one():
    def needed(history, revision):
        return needs_in([], history, revision).of(LOG, Birth(b"ours", 5))

    assert needed(b"ours", 4) == needed(b"", 9) == [(1, ENDLESS)]
    assert needed(b"ours", 5) == needed(b"started alone", 4) == []


class Cell:
    def __init__(self):
        self.network = SimNetwork(sim.Weather(member_disks=True, frame_servers=True), Random(0))
        self.ledger, self.process = SimLedger(self.network, Random(0)), Process("host")
        self.members = self.ledger.disks.members
        self.frames = LedgerClient(self.ledger, "host", self.process).frames
        self.ledger.store.apply([], [open_put(LOG), tip_put(LOG, 0)])

    async def write(self, first, last):
        await asyncio.sleep(0.1)
        for number in range(first, last + 1):
            await self.frames.append(frame(number))
            self.name(Span(LOG, 1, number))
            self.ledger.store.apply([], [tip_put(LOG, number)])

    def name(self, *spans):
        self.ledger.store.apply([], [ShardSources(spans).write(0)])

    def held(self):
        return [
            self.ledger.frames.servers[each].journal.index.runs_of(LOG) for each in self.members
        ]


def simulated(test):
    async def main():
        await test(Cell())

    return lambda: sim.run(main())


@simulated
async def test_a_read_joins_what_the_members_have_and_says_what_none_gave(cell):
    await cell.write(1, 2)
    await asyncio.sleep(0.1)
    with cell.members[0].stopped():
        await cell.write(3, 4)
        with cell.members[1].stopped(), cell.members[2].stopped():
            assert await cell.frames.read(LOG, [(1, 4)], {0: 1}) == ([], [(1, 4)])
    with cell.members[1].stopped(), cell.members[2].stopped():
        await asyncio.sleep(1)
        assert await cell.frames.read(LOG, [(1, 4)], {0: 1}) == (
            [(2, frame(2).pieces[0])],
            [(3, 4)],
        )
    await asyncio.sleep(1)
    assert cell.held() == [[(1, 4)]] * 3


@simulated
async def test_frames_stay_while_a_span_or_a_pin_needs_them_and_then_leave(cell):
    await cell.write(1, 2)
    await asyncio.sleep(11)
    await cell.write(3, 4)
    cell.name(Span(LOG, 1, 1))
    await asyncio.sleep(20)
    assert cell.held() == [[(1, 2)]] * 3  # An old span keeps its own file, and no later one.
    await cell.frames.pin()
    cell.name()
    await asyncio.sleep(50)
    assert cell.held() == [[(1, 2)]] * 3
    await asyncio.sleep(20)
    assert not any(each.disk.segments.numbers() for each in cell.members)
    await asyncio.sleep(600)
    assert not cell.ledger.store.scan(FRAME_KEYS)


@simulated
async def test_a_member_that_was_away_copies_before_it_has_read_its_old_files(cell):
    member = cell.members[0]
    for number in range(1, 31):  # Each is in a file of its own.
        await cell.write(number, number)
        await asyncio.sleep(11)
    with member.stopped():
        await cell.write(31, 40)
        cell.name(Span(LOG, 30, 40))
        await asyncio.sleep(4)
        member.slow_s = 0.5
    await asyncio.sleep(4)
    assert not cell.ledger.frames.servers[member].journal.loaded.is_set()
    assert not runs.without([(30, 40)], cell.held()[0])
    await asyncio.sleep(60)
    assert cell.held()[0] == [(30, 40)]


@simulated
async def test_a_frame_of_another_history_is_not_confirmed(cell):
    await cell.write(1, 1)
    with pytest.raises(FramesUnavailable, match="history"):
        await cell.frames.append(frame(2, Birth(b"started alone", 2)))


@simulated
async def test_a_host_that_was_paused_counts_no_old_confirmation(cell):
    await cell.write(1, 1)

    async def host():
        await cell.frames.append(frame(2))

    append = running_loop().create_task(host(), context=cell.process.context)
    await asyncio.sleep(0)
    running_loop().pause(cell.process)
    await asyncio.sleep(CONFIRM_S + 0.1)
    running_loop().resume(cell.process)
    with pytest.raises(FramesUnavailable, match="too late"):
        await append


@simulated
async def test_a_member_awaits_both_others_and_any_frame_that_is_still_on_its_way(cell):
    await cell.write(1, 3)
    first, second, _ = cell.members
    with first.stopped():
        first.disk = type(first.disk)()
    await asyncio.sleep(CONFIRM_S)
    assert cell.held()[0] == [(1, 3)] and len((await cell.frames.state_of(first.name)).awaited) == 2
    with second.stopped():
        await asyncio.sleep(5)
        assert (await cell.frames.state_of(first.name)).awaited == [second.name]
    await asyncio.sleep(5)
    assert not (await cell.frames.state_of(first.name)).awaited


@pytest.mark.parametrize(
    ("lost", "left"), [(1, [5]), (3, [5, 15, 20]), (9, [5, 15, 20, 35, 40, 45])]
)
def test_a_cut_leaves_only_what_is_sure_to_be_before_the_lost_frame(lost, left):
    async def main():
        await (cell := Cell()).write(1, 4)
        cell.name(Span(LOG, 1, ENDLESS, seq=10))
        cell.ledger.store.apply([], [Put(log_key(0, seq), b"") for seq in (5, 15, 35, 45)])
        ledger = LedgerClient(cell.ledger, "operator", Process("operator"))
        await cut_logs(ledger, {LOG: runs.without([(1, 4)], [(lost, lost)])}, shards=2)
        found = await read_whole(ledger, [Range.prefix(log_prefix(0)), Range.key(sources_key(0))])
        return [log_seq(key) for key, _ in found]

    assert sim.run(main()) == left


async def test_an_heir_reads_only_its_own_pieces_and_damage_to_another_does_not_stop_it(tmp_path):
    pieces = [ShardPiece(shard, 7, b"%d" % shard * 1000) for shard in range(3)]
    data = [codec.encode(Frame(LOG, Birth(b"", 2), n, pieces)) for n in (1, 2, 3)]
    DiskSegments(tmp_path).append(1, b"".join(data))
    journal = Journal(DiskSegments(tmp_path), on_the_loop, on_the_loop)
    await journal.load()
    (path,) = tmp_path.iterdir()
    path.write_bytes(path.read_bytes()[:-1] + b"!")

    places = journal.index.pieces(LOG, [(1, 3)], {1: 2})
    assert [at.number for at in places] == [3, 2] and sum(at.size for at in places) < 2100
    assert [*(await journal.read_pieces(LOG, places)).values()] == [pieces[1]] * 2
    found = await journal.read_pieces(LOG, journal.index.pieces(LOG, [(1, 3)], {2: 1}))
    assert [at.number for at in found] == [2, 1] and journal.index.runs_of(LOG) == [(1, 2)]


@simulated
async def test_a_member_whose_etcd_lags_asks_for_fewer_tips_until_it_is_level(cell):
    cell.ledger.store.apply([], [open_put(f"other-{n}.1") for n in range(19)])
    own = cell.ledger.frames.servers[cell.members[0]]._ledger
    for number, (behind, gap_s) in enumerate([(500, 0), (3000, 0.04), (0, 0), (90_000, 0)], 1):
        own.entries_behind = AsyncMock(return_value=behind)
        await asyncio.sleep(7)
        await cell.write(number, number)
        await asyncio.sleep(0.1)
        assert cell.frames.gap_s(running_loop().time()) == gap_s
