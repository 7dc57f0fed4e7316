"""Moves that meet a head from before a forced start, or from before an upgrade."""

import asyncio
from contextlib import nullcontext
from functools import partial
from unittest.mock import patch

import msgspec
import pytest

from stoker import sim
from stoker.cluster.data import joining
from stoker.cluster.data.catching_up import catch_up, keep_settling
from stoker.cluster.data.departures import Departures
from stoker.config import ClusterConfig
from stoker.host.cluster.atlas import Atlas, retired_entry
from stoker.host.moving import cleanup
from stoker.host.moving.transfer import ShardTransfer
from stoker.host.shards.heads import decode_head
from stoker.host.storage.owner_versions import new_versions
from stoker.host.storage.records import Head, head_key, log_key
from stoker.ledger.history import DOUBT_KEY, FOUNDING_KEY, new_doubt
from stoker.ledger.interface import LedgerUnavailable, Put, Range
from stoker.ledger.memory import MemoryLedger
from stoker.ledger.supervisor.admission import RESCUE
from stoker.protocol import stored
from tests.cells.test_growing import add, cluster, counts, first_cell, in_virtual_time
from tests.host.rig import turn


def state_in(c, cell):
    return decode_head(c.stores[cell].items.get(head_key(0))).state


@pytest.mark.parametrize("found", ["at the start", "later"])
def test_a_ledger_that_is_forced_back_gives_up_a_shard_that_had_left(found, monkeypatch, tmp_path):
    monkeypatch.setattr(joining, "check_free", lambda *_: None)

    async def main():
        async with first_cell(shards=1, data=str(tmp_path)) as c:
            await add(c, 1, 0)
            await turn(session := await c.user.open("counter"), 1)
            old_disk = [Put(*item) for item in c.stores[0].items.items()]
            await c.growth.replan({0: 0, 1: 1})
            assert await counts(c) == [0, 1] and await turn(session, 1) == 2
            with c.faulty("kill", "node", [it.name for it in c.config.of_cell(0).nodes]):
                c.stores[0].apply([], [Range(b"\0", b"\xff")])
                c.stores[0].apply([], old_disk)
                if found == "at the start":
                    for cell in (1, 0):
                        await joining.join(c.config, c.config.of_cell(cell).nodes, c.stores, {})
                    assert state_in(c, 0) == "gone"
            await asyncio.sleep(30)
            assert (state_in(c, 0), state_in(c, 1)) == ("gone", "open")
            assert await turn(session, 1) == 3
            await c.growth.replan({0: 1, 1: 0})
            assert await counts(c) == [1, 0] and await turn(session, 1) == 4

    sim.run(main())


@pytest.mark.parametrize("is_wanted", [True, False])
def test_an_import_that_an_earlier_release_began_is_finished_or_given_up(is_wanted, monkeypatch):
    monkeypatch.setattr(cleanup, "ABANDON_AFTER_S", 5.0)
    with monkeypatch.context() as patch:
        patch.setattr(Head, "stored_format", 4)
        stamp = stored.encode(Head(0, "", 0)).removesuffix(msgspec.msgpack.encode(Head(0, "", 0)))
    old_head = stamp + msgspec.msgpack.encode([0, "", 1, 0.0, 0, "importing", 0])

    async def main():
        async with first_cell(shards=1) as c:
            await turn(session := await c.user.open("counter"), 1)
            await c.growth.add(1, 0)
            c.stores[1].apply(
                [], [Put(head_key(0), old_head), *new_versions([(0, Head(0, "", 1))])]
            )
            await add(c, 1, 0)
            if is_wanted:
                await c.growth.replan({0: 0, 1: 1})
            await asyncio.sleep(30)
            assert state_in(c, 1) == ("open" if is_wanted else "gone")
            assert await turn(session, 1) == 2

    sim.run(main())


def test_no_host_starts_before_the_last_stale_shard_is_gone(monkeypatch, tmp_path):
    monkeypatch.setattr(joining, "check_free", lambda *_: None)

    async def start_host(c, after_s):
        await asyncio.sleep(after_s)
        await joining.join(c.config, c.config.of_cell(0).nodes, c.stores, {})
        return {decode_head(c.stores[0].items[head_key(n)]).state for n in range(64)}

    async def main():
        c = cluster(shards=64, data=str(tmp_path))
        await joining.start_afresh(c.config, *c.stores)
        for moves, store in enumerate(c.stores):
            head = stored.encode(Head(1, "", 1, moves=moves))
            store.apply([], [Put(head_key(n), head) for n in range(64)])

        async def slow_txn(*args, txn=c.stores[0].txn):
            await asyncio.sleep(2)
            return await txn(*args)

        await Atlas(c.stores[0]).table.change(retired_entry(1), b"so the old disk says")
        c.stores[0].txn = slow_txn
        return await asyncio.gather(start_host(c, 0), start_host(c, 1))

    assert sim.run(main()) == [{"gone"}, {"gone"}]


@pytest.mark.parametrize("sign", ["forced alone", "forced", "seen to leave"])
def test_only_the_first_start_of_a_ledger_in_doubt_waits_for_the_other_cells(sign, tmp_path):
    sim.run(start_in_doubt(sign, tmp_path))


async def start_in_doubt(sign, folder):
    ours, theirs = MemoryLedger(), MemoryLedger()
    note = partial(Departures, ClusterConfig(app="", data=str(folder)), "", "ours")
    down = partial(patch.object, theirs, "read", side_effect=LedgerUnavailable("it is down"))
    for moves, ledger in enumerate((ours, theirs)):
        ledger.apply([], [Put(head_key(0), stored.encode(Head(1, "", 1, moves=moves)))])
    if sign == "forced alone":
        ours.apply([], [Put(FOUNDING_KEY, stored.encode(f"first{RESCUE}second"))])
    elif sign == "forced":
        ours.apply([], [new_doubt()])
    else:
        note().save({0: 0})
    with down():
        starting = [asyncio.create_task(catch_up(ours, {1: theirs}, [note()]))]
        await asyncio.sleep(1)
        starting.append(asyncio.create_task(catch_up(ours, {1: theirs})))  # It has no note.
        await asyncio.sleep(600)
        assert not any(each.done() for each in starting)
    await asyncio.gather(*starting)
    assert decode_head(ours.items[head_key(0)]).state == "gone"
    with down():
        await asyncio.wait_for(catch_up(ours, {1: theirs}, [note()]), 10)


@pytest.mark.parametrize(
    ("cluster_id", "head", "is_undone"),
    [
        ("ours", Head(9, "", 1, moves=1), True),
        ("ours", Head(9, "", 1, moves=3), False),
        ("ours", Head(9, "", 1, state="sealed", moves=1), False),
        ("restored", Head(9, "", 1, moves=1), False),
    ],
)
async def test_a_note_doubts_only_a_stay_that_had_ended(cluster_id, head, is_undone, tmp_path):
    config, ledger = ClusterConfig(app="", data=str(tmp_path)), MemoryLedger()
    Departures(config, "", "ours").save({0: 1})
    ledger.apply([], [Put(head_key(0), stored.encode(head))])
    assert await Departures(config, "", cluster_id).are_undone_in(ledger) == is_undone


async def test_an_import_keeps_nothing_of_one_that_an_old_disk_had_half_written():
    source, target = MemoryLedger(), MemoryLedger()
    sealed = Head(9, "", 1, state="sealed", cell=1, moves=2)
    source.apply([], [Put(head_key(0), stored.encode(sealed))])
    importing = Put(head_key(0), stored.encode(Head(0, "", 1, state="importing", cell=0)))
    target.items.update([importing, *((log_key(0, seq), b"old") for seq in range(300))])
    await ShardTransfer(source, 0, target, 1).finish([0])
    assert decode_head(target.items[head_key(0)]).state == "open"
    assert not [key for key in target.items if key.startswith(b"log/")]


@pytest.mark.parametrize(
    ("theirs", "moves", "ours"),
    [("sealed", 2, "gone"), ("sealed", 0, "open"), ("gone", 2, "open"), ("open", 1, "open")],
)
async def test_a_copy_is_deleted_only_for_a_later_one_that_has_the_data(theirs, moves, ours):
    heads = Head(1, "", 1, moves=1), Head(9, "", 1, state=theirs, moves=moves)
    ledger, other = ledgers = MemoryLedger(), MemoryLedger()
    for each, head in zip(ledgers, heads, strict=True):
        each.apply([], [Put(head_key(0), stored.encode(head))])
    await catch_up(ledger, {1: other})
    assert decode_head(ledger.items[head_key(0)]).state == ours


@pytest.mark.parametrize(
    ("theirs", "moves", "ours"),
    [("open", 3, "gone"), ("importing", 3, "sealed"), ("open", 1, "sealed")],
)
async def test_so_is_a_copy_that_was_sealed_for_a_cell_of_the_past(theirs, moves, ours):
    heads = (
        Head(1, "", 1, state="sealed", cell=1, moves=1),
        Head(9, "", 1, state=theirs, moves=moves),
    )
    ledger, other = ledgers = MemoryLedger(), MemoryLedger()
    for each, head in zip(ledgers, heads, strict=True):
        each.apply([], [Put(head_key(0), stored.encode(head))])
    await catch_up(ledger, {2: other})
    assert decode_head(ledger.items[head_key(0)]).state == ours


def test_a_forced_start_is_no_debt_to_cells_that_are_added_later(monkeypatch, tmp_path):
    monkeypatch.setattr(joining, "check_free", lambda *_: None)

    async def main():
        c = cluster(cells=1, data=str(tmp_path))
        await joining.start_afresh(c.config, *c.stores)
        c.stores[0].apply([], [Put(FOUNDING_KEY, stored.encode(f"first{RESCUE}second"))])
        await joining.join(c.config, c.config.nodes, c.stores, {})
        with patch.object(later := MemoryLedger(), "read", side_effect=LedgerUnavailable("down")):
            await asyncio.wait_for(catch_up(c.stores[0], {1: later}), 10)

    sim.run(main())


@in_virtual_time
async def test_a_host_that_serves_through_a_forced_start_ends_the_doubt_once_all_cells_answer():
    ours, theirs = MemoryLedger(), MemoryLedger()
    ours.apply([], [new_doubt()])
    with patch.object(theirs, "read", side_effect=LedgerUnavailable("it is down")):
        settling = asyncio.create_task(keep_settling(ours, partial(nullcontext, {1: theirs})))
        await asyncio.sleep(60)
        assert DOUBT_KEY in ours.items
    await asyncio.sleep(60)
    settling.cancel()
    assert DOUBT_KEY not in ours.items
