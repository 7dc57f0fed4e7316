"""Values of earlier formats get their checksums, and none changes on the way."""

import asyncio
import sqlite3
from contextlib import closing
from functools import partial

import pytest

from stoker.ledger import sealing
from stoker.ledger.checksums import is_bare, seal
from stoker.ledger.interface import LedgerUnavailable, Put, Range
from stoker.ledger.retry import with_retries
from stoker.ledger.sealing import seal_old_values
from stoker.ledger.snapshot import HOLDS
from stoker.ledger.sqlite import SqliteLedger
from stoker.ledger.wire import etcd_pb2 as pb
from stoker.protocol import stored

DATA = Range.prefix(b"data/")
OLD = {b"data/%03d" % n: stored.encode(f"owed: {1000 + n} euros") for n in range(250)}
OLD |= {b"data/large/%d" % n: b"\2" + bytes(990_000) for n in range(3)}


async def test_a_file_ledger_notices_damage_to_an_old_value_after_the_pass(tmp_path):
    await SqliteLedger(path := tmp_path / "ledger.sqlite").close()
    with closing(sqlite3.connect(path)) as db, db:
        db.executemany("INSERT INTO items VALUES (?, ?)", OLD.items())
    await seal_old_values(ledger := SqliteLedger(path))
    assert dict((await ledger.read([DATA]))[0]) == OLD
    await ledger.close()
    path.write_bytes(path.read_bytes().replace(b"1249 euros", b"9249 euros"))
    with pytest.raises(LedgerUnavailable, match="checksum"):
        await (ledger := SqliteLedger(path)).read([DATA])
    await ledger.close()


async def as_stored(members):
    request = pb.RangeRequest(key=DATA.start, range_end=DATA.end)
    call = partial(members.client.channel.call, "KV/Range", request, pb.RangeResponse, 60)
    return {it.key: it.value for it in (await with_retries(call, 60)).kvs}


async def test_two_hosts_seal_every_value_with_a_member_away_and_undo_no_write(trio, monkeypatch):
    for item in OLD.items():
        await trio.put_bare(*item)
    trio.crash(trio.members[0])
    pages, expected, changes = sealing._pages, dict(OLD), [b"data/100", b"data/200"]

    async def overtaken(ledger, start, limit):
        """A value is rewritten, and later one is deleted, just after the pass has read it."""
        found = await pages(ledger, start, limit)
        if changes and any(it.key == changes[0] for page in found for it in page.kvs):
            key = changes.pop(0)
            write = Put(key, b"\1new") if changes else Range.key(key)
            await with_retries(partial(ledger.txn, [], [write]), 60)
        return found

    monkeypatch.setattr(sealing, "_pages", overtaken)
    await asyncio.gather(seal_old_values(trio.client), seal_old_values(trio.client))
    expected[b"data/100"] = b"\1new"
    del expected[b"data/200"]
    assert await as_stored(trio) == {key: seal(key, value) for key, value in expected.items()}


async def test_the_pass_waits_for_compaction_in_a_ledger_that_is_nearly_full(
    make_members, monkeypatch
):
    single = make_members(1, quota_bytes=(quota := 32 << 20))
    await single.bring_up()
    old = {b"data/%03d" % n: b"\2" + bytes(100_000) for n in range(250)}
    for item in old.items():
        await single.put_bare(*item)
    await single.client.txn([], [hold := Put(HOLDS, b"")])  # as a backup does

    async def used():
        return (await single.client.health()).members[0].used_bytes / quota

    await asyncio.sleep(1)
    before = await used()
    monkeypatch.setattr(sealing, "_PASS_S", 1)
    passes = asyncio.gather(*(seal_old_values(single.client) for _ in range(8)))
    try:
        await asyncio.sleep(6)
        assert await used() < before + 0.03
        await single.client.txn([], [Range.key(hold.key)])
        monkeypatch.setattr(sealing, "_UNCOMPACTED_SHARE", 0.1)
        await passes
    finally:
        passes.cancel()
    assert await as_stored(single) == {key: seal(key, value) for key, value in old.items()}


def page(*items, more=False):
    kvs = [pb.KeyValue(key=key, value=value, mod_revision=5) for key, value in items]
    return pb.RangeResponse(kvs=kvs, more=more)


def test_only_what_a_majority_holds_gets_a_checksum():
    good, rotten = page((b"a", b"\1good")), page((b"a", b"\1gold"), (b"b", b"\1stray"))
    assert sealing._agreed([rotten, good, good], 2) == ([(b"a", 5, b"\1good")], b"\xff")
    with pytest.raises(LedgerUnavailable, match="no majority"):
        sealing._agreed([rotten, good], 2)
    assert not is_bare(b"ledger/founding", b"\1read by earlier supervisors")


async def test_a_host_makes_the_pass_when_it_starts(make_members, until):
    single = make_members(1, lambda config: setattr(config, "app", "tests.formats.app:app"))
    await single.bring_up()
    await single.put_bare(key := b"data/old", value := stored.encode("old"))
    single.start(next(node.name for node in single.config.nodes if node.role == "host"))

    async def sealed():
        return await as_stored(single) == {key: seal(key, value)}

    await until(sealed)
