"""A shard that cannot compact must not keep other shards' records on the members' disks."""

import asyncio
from collections import Counter

import pytest

from stoker import sim
from stoker.config import InstanceConfig
from stoker.host.moving import transfer
from stoker.host.shards.frames import copy_sealed_to_keys
from stoker.host.storage.merging import read_whole
from stoker.host.storage.records import log_prefix
from stoker.ledger.frame_keys import sources_key
from stoker.ledger.interface import LedgerUnavailable, Range
from stoker.sim.ledger import LedgerClient
from stoker.sim.loop import Process
from tests.frames.test_members import Cell, simulated
from tests.host.rig import Parrot, crash_hosts, make_app, reach, turn
from tests.sim.moving import set_plan


def segments(c):
    return [name for it in c.ledgers[0].disks.members for name in it.disk.segments.numbers()]


async def damage(c, patch):
    def unreadable(*_):
        raise ValueError("damage")

    patch.setattr("stoker.host.storage.chunks.read_log", unreadable)
    await crash_hosts(c)


async def seal_for_a_cell_that_is_down(c, patch):
    async def down(*_):
        raise LedgerUnavailable("the other cell is down")

    patch.setattr(transfer.ShardTransfer, "_import", down)
    await set_plan(c, (1, 1))


@pytest.mark.parametrize("trouble", [damage, seal_for_a_cell_that_is_down])
def test_its_frames_leave_and_its_records_stay(trouble, monkeypatch):
    monkeypatch.setattr("stoker.host.shards.compaction.Compactor.compact", never_compact)

    async def main():
        instances = [[InstanceConfig(name="model", pool="model"), InstanceConfig(name="box")]]
        config = sim.layout("rig", instances, hosts=1, cells=2, shards=2, frame_log=True)
        weather = sim.Weather(member_disks=True, frame_servers=True)
        async with sim.SimCluster(config, make_app(Counter()), Parrot, weather=weather) as c:
            user = c.client(timeout_s=60)
            sessions = [await user.open("counter", id=f"s{n}") for n in range(6)]
            await asyncio.sleep(2)
            assert [await turn(each, 5) for each in sessions] == [5] * 6 and segments(c)
            with pytest.MonkeyPatch.context() as patch:
                await trouble(c, patch)
                await reach(lambda: not segments(c), within_s=200)
            await crash_hosts(c)
            assert [await turn(each, 2) for each in sessions] == [7] * 6

    sim.run(main())


async def never_compact(*_):
    return False


@simulated
async def test_a_reader_that_meets_the_copying_of_a_sealed_shard_misses_nothing(cell: Cell):
    await cell.write(1, 4)
    ledger, other = (LedgerClient(cell.ledger, name, Process(name)) for name in ("one", "other"))
    read = ledger.read

    async def torn(ranges):
        found = []
        for span in ranges:
            found += await read([span])
            if span.start == log_prefix(0):
                assert await copy_sealed_to_keys(other, 0, None)
        return found

    ledger.read = torn
    found = await read_whole(ledger, [Range.prefix(log_prefix(0)), Range.key(sources_key(0))])
    assert len(found) == 2
