"""A damaged value is never returned, and a member whose data is wrong copies the ledger anew."""

import asyncio
import contextlib
import re
import signal
import sqlite3
from contextlib import closing
from functools import partial

import pytest
from msgspec import DecodeError

from stoker.cluster.data.backup import back_up, load, summarise
from stoker.cluster.data.shape import check_shape
from stoker.errors import ConfigError
from stoker.host.shards.reading import read_shards
from stoker.host.storage.records import row_key
from stoker.ledger.checksums import Damaged, seal, unseal
from stoker.ledger.interface import Guard, LedgerUnavailable, Put, Range
from stoker.ledger.retry import with_retries
from stoker.ledger.sqlite import SqliteLedger
from stoker.ledger.supervisor.comparison import DataVerdict, judge
from stoker.ledger.vetting import IDENTITY_KEY
from stoker.protocol import stored

A, B, C = "ledger-0-0", "ledger-0-1", "ledger-0-2"
KEY, BILL = b"data/bill", stored.encode("owed: 1000 euros")
APPLIED = re.compile(rb"consistent_index.{8}", re.DOTALL)


def flips(data):
    number = int.from_bytes(data)
    return [(number ^ 1 << bit).to_bytes(len(data)) for bit in range(8 * len(data))]


def test_any_flipped_bit_in_a_key_or_a_value_is_noticed():
    sealed = seal(KEY, BILL)
    assert unseal(KEY, sealed) == unseal(KEY, BILL) == BILL
    damaged = [(KEY, data) for data in [*flips(sealed), sealed[:-1], bytes(len(sealed)), b""]]
    for key, data in damaged + [(key, sealed) for key in flips(KEY)]:
        with pytest.raises(Damaged):
            unseal(key, data)


async def test_a_file_ledger_refuses_a_damaged_value_and_reads_an_earlier_formats(tmp_path):
    path = tmp_path / "ledger.sqlite"
    ledger = SqliteLedger(path)
    await ledger.txn([], [Put(KEY, BILL)])
    await ledger.close()
    with closing(sqlite3.connect(path)) as db, db:
        db.execute("INSERT INTO items VALUES (?, ?)", (b"old", stored.encode(1)))
    path.write_bytes(path.read_bytes().replace(b"1000 euros", b"9000 euros"))
    ledger = SqliteLedger(path)
    with pytest.raises(LedgerUnavailable, match="checksum"):
        await ledger.read([Range.key(KEY)])
    assert (await ledger.txn([Guard(b"old", stored.encode(1))], [Range.key(b"old")])).ok
    await ledger.close()


async def test_guards_hold_on_values_with_and_without_a_checksum(make_members, monkeypatch):
    monkeypatch.setattr(
        "stoker.ledger.endpoint_selector.EndpointSelector.deadline_s", lambda self, size: 60
    )
    single = make_members(1)
    await single.bring_up()
    await single.put_bare(b"old", one := stored.encode(1))
    ledger, two = single.client, stored.encode(2)
    await ledger.txn([], [Put(b"new", one)])
    write, read = [Put(b"old", two)], [Range.key(b"old")]
    refused = await ledger.txn([Guard(b"old", one), Guard(b"new", two)], write, read)
    assert not refused.ok and refused.reads == [[(b"old", one)]]
    guards = [Guard(b"old", one), Guard(b"new", one), Guard(b"absent", None)]
    assert (await ledger.txn(guards, write, read)).reads == [[(b"old", two)]]
    assert not (await ledger.txn(guards, write)).ok


async def bill(members):
    await with_retries(partial(members.client.txn, [], [Put(KEY, BILL)]), 60)
    members.confirmed[KEY] = BILL
    await asyncio.gather(*map(members.copy_of, members.members))


@pytest.mark.parametrize(
    ("count", "stopped", "text"),
    [(3, 1, b"1000 euros"), (3, 3, KEY), (5, 5, b"1000 euros"), (3, 1, b"of an earlier format")],
)
async def test_a_flipped_bit_is_found_before_the_member_answers(make_members, count, stopped, text):
    cluster = make_members(count)
    await cluster.bring_up()
    await cluster.put_bare(b"data/old", old := stored.encode("of an earlier format"))
    cluster.confirmed[b"data/old"] = old
    await bill(cluster)
    harmed = cluster.members[-1]  # Of equal logs, its is the first to start.
    seat = await cluster.member_id(harmed)
    await cluster.stop(*cluster.members[-stopped:])
    assert cluster.flip(harmed, text)
    cluster.start(*cluster.members)
    assert await cluster.copy_of(harmed) == cluster.confirmed
    assert await cluster.member_id(harmed) != seat


@pytest.mark.parametrize("value", ["founding", "identity"])
async def test_damage_to_what_names_the_ledger_costs_only_the_damaged_member_its_disk(trio, value):
    await with_retries(partial(trio.client.txn, [], [Put(IDENTITY_KEY, b"some identity")]), 60)
    await bill(trio)
    text = {"founding": (await trio.reports())[A].log.founding, "identity": "some identity"}[value]
    seats = {name: await trio.member_id(name) for name in trio.members}
    await trio.stop(B)  # So that it is the one to wait for a barrier, and A the first that it asks.
    await trio.write(3)
    await trio.stop(A, C)
    assert trio.flip(A, text.encode())
    await trio.bring_up()
    assert await trio.copy_of(A) == trio.confirmed
    assert [name for name in seats if await trio.member_id(name) != seats[name]] == [A]


async def test_a_member_in_doubt_votes_but_serves_no_client_until_a_third_decides(trio):
    await trio.put_bare(b"data/old", old := stored.encode("it has no checksum"))
    trio.confirmed[b"data/old"] = old
    await bill(trio)
    trio.crash(C)
    await trio.stop(B)
    assert trio.flip(B, b"it has no checksum")
    trio.start(B)
    await trio.write(3)
    with pytest.raises(LedgerUnavailable, match="has not vouched"):
        await with_retries(trio.client.channels[1].commit_nothing, 2)
    assert await trio.read() == trio.confirmed
    trio.start(C)
    assert await trio.copy_of(B) == trio.confirmed


async def test_a_file_that_rots_under_the_leader_gives_no_wrong_answer_and_is_replaced(trio, until):
    await bill(trio)
    # etcd rewrites the last page of its file from memory, so the value must be off that page.
    await trio.write(20, size=4000)
    leader = await until(trio.ledger_leader)
    seat, position = await trio.member_id(leader), trio.members.index(leader)
    await until(lambda: b"data/000019" in (trio.data / leader / "etcd/member/snap/db").read_bytes())
    await trio.write(20, size=4000)
    await until(lambda: b"data/000039" in (trio.data / leader / "etcd/member/snap/db").read_bytes())
    trio.signal(leader, signal.SIGSTOP)
    assert trio.flip(leader, b"1000 euros")
    trio.signal(leader, signal.SIGCONT)

    async def replaced():
        trio.client._endpoint_selector.member = position
        found = await with_retries(partial(trio.client.read, [Range.key(KEY)]), 60)
        assert found == [[(KEY, BILL)]]
        status = await trio.client.channels[position].status()
        return status and status.header.member_id != seat

    await until(replaced)
    assert await trio.copy_of(leader) == trio.confirmed


async def test_a_member_whose_file_has_skipped_entries_copies_the_ledger(trio):
    """As when a defragmented file takes the place of a newer copy. Every value in it is whole."""
    file = trio.data / B / "etcd/member/snap/db"
    await trio.stop(B)
    old = file.read_bytes()
    await trio.bring_up(B)
    await trio.write(30)
    await trio.copy_of(B)
    await trio.stop(B)
    newest = max(APPLIED.findall(file.read_bytes()))
    file.write_bytes(APPLIED.sub(lambda _: newest, old))
    await trio.write(3)
    trio.start(B)
    assert await trio.copy_of(B) == trio.confirmed


@pytest.mark.parametrize(
    ("sizes", "damaged", "verdict"),
    [
        ([1, 2], [False, False], DataVerdict.WRONG),
        ([2, 1], [False, False], DataVerdict.SOUND),
        ([1, 2], [False, True], DataVerdict.SOUND),
        ([2, 1], [True, False], DataVerdict.WRONG),
        ([1, 1], [False, True], DataVerdict.SOUND),
        ([1, 1], [False, False], DataVerdict.DISPUTED),
        ([2, 1], [True, True], DataVerdict.SOUND),
    ],
)
def test_checksums_outweigh_a_majority(sizes, damaged, verdict):
    assert judge(sizes, damaged, majority=2) is verdict


async def test_a_flipped_bit_in_a_file_ledger_leaves_the_other_rows_readable(tmp_path):
    ledger = SqliteLedger(path := tmp_path / "ledger.sqlite")
    rows = {row_key(0, id): stored.encode(id * 9) for id in "abcd"}
    await ledger.txn([], [Put(*each) for each in rows.items()])
    await ledger.close()
    path.write_bytes(path.read_bytes().replace(b"a" * 9, b"e" * 9).replace(b"c" * 9, b"e" * 9))
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((ledger := SqliteLedger(path)).close)
        ((found,),) = (await read_shards(ledger, {0: [Range.prefix(b"row/")]}, 1)).values()
    assert [rows[key] == value for key, value in found] == [False, True, False, True]
    with pytest.raises(DecodeError):
        stored.decode(found[0][1], object)


async def test_a_lone_member_s_damaged_value_holds_up_no_other_shard(make_members):
    await (single := make_members(1)).bring_up()
    keys = [row_key(shard, "s") for shard in range(2)]
    await single.put_bare(keys[0], seal(keys[0], BILL).replace(b"1000", b"9000"))
    await with_retries(partial(single.client.txn, [], [Put(keys[1], BILL)]))
    ranges = {shard: [Range.key(key)] for shard, key in enumerate(keys)}
    found = await with_retries(partial(read_shards, single.client, ranges, 1))
    assert found[1] == [[(keys[1], BILL)]]
    with pytest.raises(DecodeError):
        stored.decode(found[0][0][0][1], str)


async def test_a_value_that_is_damaged_on_every_member_holds_up_no_other_shard(trio):
    keys = [row_key(shard, "s") for shard in range(2)]
    await with_retries(partial(trio.client.txn, [], [Put(keys[1], BILL)]))
    await trio.put_bare(keys[0], rotten := seal(keys[0], BILL).replace(b"1000", b"9000"))
    ranges = {shard: [Range.key(key)] for shard, key in enumerate(keys)}
    found = await with_retries(partial(read_shards, trio.client, ranges, 1))
    assert found == {0: [[Damaged(keys[0], rotten).item]], 1: [[(keys[1], BILL)]]}
    with pytest.raises(Damaged):
        await trio.client.txn([], [], ranges[0])


async def test_a_backup_saves_all_but_a_lone_member_s_damaged_value(make_members, tmp_path):
    await (single := make_members(1)).bring_up()
    await with_retries(partial(check_shape, [single.client], 8))
    keys = [row_key(shard, "s") for shard in range(2)]
    await single.client.txn([], [Put(KEY, BILL)])
    await back_up([single.client], 8, path := tmp_path / "backup")
    before = path.read_bytes()
    for key in keys:
        await single.put_bare(key, rotten := seal(key, BILL).replace(b"1000", b"9000"))
    with pytest.raises(ConfigError, match=r"row/0000/s.* 2 such.*backup\.incomplete"):
        await back_up([single.client], 8, path)
    assert path.read_bytes() == before
    summarise(partly := tmp_path / "backup.incomplete")
    saved = load(partly)[1].items
    assert saved[KEY] == BILL and (keys[1], saved[keys[1]]) == Damaged(keys[1], rotten).item
