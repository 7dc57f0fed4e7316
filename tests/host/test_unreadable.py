"""Stored data that cannot be read stops only its own session, and is all there once it can be."""

import asyncio
from contextlib import contextmanager, nullcontext
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import pytest

import stoker
from stoker.host.storage import chunks, packing
from stoker.host.storage.history import History
from stoker.host.storage.records import Posted, Record
from stoker.ledger.interface import Put, Range
from stoker.protocol.bindings import binding_key
from stoker.protocol.sharding import shard_of
from tests.host.rig import crash_hosts, reach, simulated, stored, turn
from tests.host.test_directories import crash_sandboxes, declare_writer

COMPACTED_S = 200


def overwrite(c, prefix, value):
    """The first value under the prefix, which is deleted for None. Returns its key and value."""
    key, sound = stored(c, prefix)[0]
    c.ledgers[0].store.apply([], [Put(key, value) if value else Range.key(key)])
    return key, sound


@contextmanager
def replaced(c, prefix, value):
    store, (key, sound) = c.ledgers[0].store, overwrite(c, prefix, value)
    yield
    assert store.items.get(key) == value, "the damaged value was overwritten"
    store.apply([], [Put(key, sound)])


@contextmanager
def failing_to_apply(c):
    apply = History.apply

    def flawed(history, record):
        if type(record) is Posted and record.message_id == "last":
            raise IndexError("a bug")
        return apply(history, record)

    with patch.object(History, "apply", flawed):
        yield


@contextmanager
def failing_to_decode(c):
    decode = packing.decode

    def flawed(data, kind):
        if kind in (Record, list[chunks.Item]) and b"\xa4last" in bytes(data):
            return decode(b"\xc1", kind)
        return decode(data, kind)

    with patch.object(packing, "decode", flawed):
        yield


BAD_VALUES = {
    "chunk": {"prefix": b"chunk/0000/bad/", "value": b"\x01\xc4\x03bad"},
    "no chunk": {"prefix": b"chunk/0000/bad/", "value": None},
    "row": {"prefix": b"row/0000/bad", "value": b"\x03\x01"},
}
DAMAGE = {
    **{name: partial(replaced, **each) for name, each in BAD_VALUES.items()},
    "record": failing_to_decode,
    "bug": failing_to_apply,
}
CASES = [
    *((damage, "chunks") for damage in ("chunk", "no chunk", "row")),
    *((damage, "chunks and log") for damage in DAMAGE),
    *((damage, "log") for damage in ("record", "bug")),
]


async def refused(request):
    with pytest.raises(stoker.StokerError, match="cannot be read from the ledger") as caught:
        await request
    assert caught.value.code == "unreadable"


@pytest.mark.parametrize(("damage", "held_in"), CASES)
@simulated(shards=1, retention_s=350, idle_expiry_s=350)
async def test_it_parks_alone_and_loses_nothing(c, monkeypatch, damage, held_in):
    monkeypatch.setattr("stoker.host.storage.aside.PIECE_BYTES", 100)
    bad, good = [await c.user.open("counter", id=id) for id in ("bad", "good")]
    total = await turn(bad, 1)
    if held_in != "log":
        await asyncio.sleep(COMPACTED_S)
    if held_in != "chunks":
        await bad.send(10, id="last")
        total = (await bad.next_event()).value
        await asyncio.sleep(1)
    with DAMAGE[damage](c):
        for count in range(1, 4):  # Past both expiries, and through trims by several owners.
            await crash_hosts(c)
            assert await turn(good, 1) == count
            for request in bad.send(1), bad.resume(), bad.cancel(), bad.close():
                await refused(request)
            await refused(c.user.open("counter", id="bad"))
            (listed,) = await c.user.list(state="parked")
            assert (listed.id, listed.error.kind) == ("bad", "Unreadable")
            if damage != "row":
                assert (await bad.status()).error == listed.error
            await asyncio.sleep(COMPACTED_S)
            assert not stored(c, b"log/"), "the log must not grow for ever"
    c.config.idle_expiry_s = 1e6
    if damage in ("row", "record"):
        await crash_hosts(c)
    await bad.resume()
    assert await turn(bad, 100) == total + 100
    await asyncio.sleep(COMPACTED_S)
    assert not stored(c, b"aside/")
    await crash_hosts(c)
    assert await turn(bad, 100) == total + 200


@pytest.mark.parametrize(
    ("damage", "held_in", "trimmed"), [(*each, n % 2) for n, each in enumerate(CASES)]
)
@simulated(shards=1)
async def test_it_can_be_deleted_and_leaves_nothing_behind(c, damage, held_in, trimmed):
    bad = await c.user.open("counter", id="bad")
    await turn(bad, 1)
    if held_in != "log":
        await asyncio.sleep(COMPACTED_S)
    if held_in != "chunks":
        await bad.send(10, id="last")
        await bad.next_event()
    if damage in BAD_VALUES:
        overwrite(c, **BAD_VALUES[damage])
    with nullcontext() if damage in BAD_VALUES else DAMAGE[damage](c):
        await crash_hosts(c)
        await asyncio.sleep(COMPACTED_S * trimmed)
        await c.user.session("bad").delete()
        await asyncio.sleep(60 * trimmed)
        await crash_hosts(c)
        assert not await c.user.list()
        assert not any(shard.state.live for it in c.hosts.values() for shard in it.shards.values())
        await asyncio.sleep(COMPACTED_S)
        for prefix in b"row/", b"chunk/", b"aside/", b"log/", b"binding/", *[b"revoked/"] * trimmed:
            assert not stored(c, prefix)
        assert await turn(await c.user.open("counter", id="bad"), 5) == 5


@pytest.mark.parametrize("parts", [1, 2])
@simulated(shards=1)
async def test_a_copy_that_was_cut_short_is_made_again(c, monkeypatch, parts):
    monkeypatch.setattr("stoker.host.storage.aside.PIECE_BYTES", 20)
    monkeypatch.setattr("stoker.host.storage.log.BACKGROUND_WRITE_BYTES", 20)
    bad = await c.user.open("mirror", id="bad")
    await bad.send("hello", id="last")
    with failing_to_apply(c):
        await crash_hosts(c)
        while len(stored(c, b"aside/")) < parts:  # noqa: ASYNC110
            await asyncio.sleep(0.0001)
        await crash_hosts(c)
        written = len(stored(c, b"aside/"))
        await asyncio.sleep(COMPACTED_S)
        assert len(stored(c, b"aside/")) > written and not stored(c, b"log/")
    await crash_hosts(c)
    assert (await bad.next_event()).value == "hello"
    await bad.delete()
    for _ in range(2):
        await crash_hosts(c)
        assert not await c.user.list()
        await asyncio.sleep(COMPACTED_S)
    assert not stored(c, b"aside/")


@simulated(shards=2, hosts=1)
async def test_a_damaged_batch_of_the_log_stops_only_its_shard(c):
    ids = {shard_of(id, 2): id for id in "abcdef"}
    bad, good = [await c.user.open("mirror", id=ids[shard]) for shard in range(2)]
    assert await turn(bad, 1) == 1
    with replaced(c, b"log/0000/", b"\x02\x01"):
        await crash_hosts(c)
        before = stored(c, b"log/0000/")
        assert await turn(good, 2) == 2
        await refused(bad.send(2))
        await asyncio.sleep(COMPACTED_S)
        (host,) = (await c.user.stats()).hosts
        assert "shard 0 cannot be read" in host.warnings[0]
        assert stored(c, b"log/0000/") == before
    await crash_hosts(c)
    assert await turn(bad, 3) == 3
    await reach(lambda: not c.hosts["host-0"].stats().warnings)


@simulated(shards=2, hosts=2)
async def test_a_damaged_shard_holds_up_no_drain(c):
    ids = {shard_of(id, 2): id for id in "abcdef"}
    bad, good = [await c.user.open("mirror", id=ids[shard]) for shard in range(2)]
    assert await turn(bad, 1) == 1
    with replaced(c, b"log/0000/", b"\x02\x01"):
        await crash_hosts(c)
        await asyncio.sleep(30)
        for name in "host-0", "host-1", "instances-0":
            await c.user.drain(name)
            await asyncio.sleep(60)
            assert not await c.user.drain(name)
            assert await turn(good, name) == name
            await c.user.drain(name, undo=True)
    await crash_hosts(c)
    assert await turn(bad, 3) == 3


@simulated(shards=1)
async def test_its_deletion_leaves_another_tenants_session_of_that_id_its_sandbox(c):
    declare_writer(c, keep_warm=500)
    await crash_sandboxes(c)
    bad, good = [await c.user.open("writer", id="bad", tenant=name) for name in ("ann", "bob")]
    for session in bad, good:
        await turn(session, "a")
    await asyncio.sleep(COMPACTED_S)
    (kept,) = (each for each in stored(c, b"binding/") if each[0].startswith(b"binding/bad~bob~"))
    overwrite(c, **BAD_VALUES["chunk"])
    await crash_hosts(c)
    await bad.delete()
    assert stored(c, b"binding/") == [kept] and len(stored(c, b"revoked/")) == 1
    assert await turn(good, "b") == ["ab", 0]


@simulated(shards=1, hosts=1)
async def test_only_its_own_sandbox_keeps_its_shard_from_moving(c):
    await turn(await c.user.open("mirror", id="bad"), 1)
    await asyncio.sleep(COMPACTED_S)
    overwrite(c, **BAD_VALUES["row"])
    await crash_hosts(c)
    await asyncio.sleep(5)
    (host,), target = c.hosts.values(), SimpleNamespace(lacks=lambda _: ())
    for uid, is_its_own in ("bad~bob~1", False), ("bad~1", True):
        c.ledgers[0].store.apply([], [Put(binding_key(uid), b"")])
        assert bool(await host._exporter._obstacle(host.shards[0], target)) == is_its_own
