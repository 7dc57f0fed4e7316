"""What hosts do for durable directories and warm objects: blobs, quotas, backups and bindings."""

import asyncio
import errno
import os
import tempfile
from contextlib import suppress
from dataclasses import replace
from itertools import pairwise
from random import Random
from unittest.mock import AsyncMock, Mock

import pytest

import stoker
from stoker.blobs.interface import BlobMissing
from stoker.blobs.names import layer_prefix, name_blob
from stoker.config import TenantConfig
from stoker.host.core import checkpoints
from stoker.host.storage.reader import blobs_needed
from stoker.ledger.interface import Range
from stoker.sandbox.directories import Directories
from stoker.workspace import layers, scanning
from stoker.workspace.directory import DurableDirectory
from tests.host.rig import blobs, crash_hosts, reach, reach_state, simulated, turn
from tests.host.test_containment import plant
from tests.host.test_history_in_blobs import COMPACTED_S, SWEPT_S, failing, owner, watched
from tests.sim.custody import WatchedBlobs

SIZE = 2_000_000


def declare_writer(c, **options):
    """Adds an agent that appends each message to a file."""

    @c.app.stateful(directory=True, **options)
    class Disk:
        restores = 0

        async def add(self, text: str, seconds: float = 0) -> list[str | int]:
            with (log := stoker.directory() / "log").open("a") as file:
                file.write(text)
            (stoker.directory() / "bulk").write_bytes(Random(text).randbytes(SIZE))
            c.paths.add(stoker.directory().parent)
            await asyncio.sleep(seconds)
            return [log.read_text(), self.restores]

        def snapshot(self) -> int:
            return self.restores

        def restore(self, saved: int) -> None:
            self.restores = saved + 1

    @c.app.agent
    async def borrower(disk: Disk, text: str, seconds: float = 0) -> list[str | int]:
        return await disk.add(text, seconds)

    @c.app.agent
    async def writer() -> None:
        disk = Disk()
        while (text := await stoker.receive(str)) != "restart":
            if text == "!":
                child = borrower(disk, text, 100)
                await asyncio.sleep(10)
                stoker.emit(child.cancel())
            else:
                stoker.emit(await (borrower(disk, text) if text.isupper() else disk.add(text)))
        stoker.restart()

    c.folder = tempfile.TemporaryDirectory()  # Seeded clusters would all use the same paths.
    c.config.directories = c.folder.name
    c.paths, c.Disk = set(), Disk


async def begin(c, **options):
    """Gives a session of that agent, and the breaches of the rules for blobs."""
    declare_writer(c, **options)
    breaches = await watched(c)
    await crash_sandboxes(c)
    return await c.user.open("writer"), breaches


async def crash_sandboxes(c):
    for node in c.config.nodes:
        if any(each.pool == "sandbox" for each in node.instances):
            c.kill(node.name)
            c.start(node.name)
    await asyncio.sleep(5)


def file_bytes(c):
    return sum(len(data) for name, data in blobs(c).items() if name.startswith("0/d"))


async def ledger_items(c, prefix=b""):
    return (await c.ledgers[0].store.read([Range(prefix or b"\0", prefix + b"\xff")]))[0]


@pytest.mark.parametrize("texts", ["abcd", "aBcD"], ids=["own", "lent"])
@pytest.mark.parametrize("age_s", [0, COMPACTED_S])
@simulated(shards=1)
async def test_files_are_named_counted_and_deleted_like_any_other_blobs(c, age_s, texts):
    session, breaches = await begin(c)
    for count, text in enumerate(texts):
        assert await turn(session, text) == [texts[: count + 1], count]
        newest = list(blobs(c))[-2:]
        await asyncio.sleep(age_s)
        assert {*newest} <= {*await blobs_needed(c.ledgers[0].store, await ledger_items(c))}
        for _ in "before a takeover", "and after it":
            held = c.hosts[owner(c)]._owned_shards.managers[0]._compactor.usage.read().blobs
            assert sum([*held.chunks.values(), *held.log.values()]) > SIZE
            await crash_hosts(c)
            await asyncio.sleep(5)
        await crash_sandboxes(c)
    await turn(session, "e")
    await reach(lambda: file_bytes(c) < 3 * SIZE, within_s=COMPACTED_S)
    await session.send("restart")
    await reach(lambda: not any(map(os.path.exists, c.paths)), within_s=5)
    await reach(lambda: not file_bytes(c), within_s=COMPACTED_S)
    assert await turn(session, "f") == ["f", 0]
    await asyncio.sleep(age_s)
    await session.delete()
    await reach(lambda: not blobs(c), within_s=COMPACTED_S)
    assert not breaches and not any(map(os.path.exists, c.paths))


@simulated(shards=1)
async def test_a_sweep_deletes_what_no_call_can_commit_and_spares_a_save_under_way(c, monkeypatch):
    session, breaches = await begin(c)
    await turn(session, "a")
    shard, resumed = c.hosts[owner(c)].shards[0], asyncio.Event()
    (uid,) = (each.uid for each in shard.sessions.values())
    lost, heirs = (name_blob(0, layer_prefix(uid, shard.epoch + n, 1) + "0", b"") for n in (0, 9))
    blobs(c).update({lost: b"", heirs: b""})
    put = WatchedBlobs.put

    async def put_and_stall(self, given):
        await put(self, given)
        if any(name.startswith("0/d") for name in given):
            await resumed.wait()

    monkeypatch.setattr(WatchedBlobs, "put", put_and_stall)
    await (slow := await c.user.open("writer")).send("b")
    await reach(lambda: lost not in blobs(c), within_s=SWEPT_S)
    resumed.set()
    assert (await slow.next_event()).value == ["b", 0]
    await crash_sandboxes(c)
    assert [await turn(each, "c") for each in (session, slow)] == [["ac", 1], ["bc", 1]]
    assert heirs in blobs(c) and not breaches


@simulated(shards=1)
async def test_an_outage_of_the_store_delays_a_call_and_a_lost_blob_parks_it(c):
    session, _ = await begin(c)
    with failing("put"):
        await session.send("a")
        await asyncio.sleep(30)
        assert (await session.status()).events == 0
    assert (await session.next_event()).value == ["a", 0]
    await crash_sandboxes(c)
    with failing("get", BlobMissing):
        await session.send("b")
        await reach_state(session, "parked")
    await session.resume()
    assert (await session.next_event()).value == ["ab", 1]


@simulated(shards=1)
async def test_past_a_sessions_count_of_blobs_the_last_state_stands(c, monkeypatch):
    session, _ = await begin(c)
    monkeypatch.setattr(checkpoints, "SESSION_BLOBS_MAX", 3)
    assert await turn(session, "a") == ["a", 0]
    with pytest.raises(stoker.SessionFailed, match="SESSION_BLOBS_MAX"):
        await session.send("b")
        await session.result()


@pytest.mark.parametrize("ending", ["time", "loss"])
@simulated(shards=1)
async def test_an_object_stays_warm_while_its_session_is_out_of_memory(c, ending):
    session, _ = await begin(c, keep_warm=500)
    await turn(session, "a")
    for text in "ab", "abc":
        await reach(lambda: not c.hosts[owner(c)].shards[0].sessions, within_s=COMPACTED_S)
        if text == "abc":
            await crash_hosts(c)
        await asyncio.sleep(100)
        assert await turn(session, text[-1]) == [text, 0]
    await asyncio.sleep(COMPACTED_S)
    assert await ledger_items(c, b"binding/") and all(map(os.path.exists, c.paths))
    await (asyncio.sleep(300) if ending == "time" else crash_sandboxes(c))
    await asyncio.sleep(70)
    assert not await ledger_items(c, b"binding/")
    assert ending == "loss" or not any(map(os.path.exists, c.paths))
    async with asyncio.timeout(1):
        assert await turn(session, "d") == ["abcd", 1]


@simulated(shards=1)
async def test_an_idle_directory_gives_way_on_a_full_disk(c, monkeypatch):
    session, _ = await begin(c)
    monkeypatch.setattr(Directories, "_disk_is_tight", lambda _: True)
    assert [await turn(session, text) for text in "ab"] == [["a", 0], ["ab", 0]]
    await reach(lambda: not any(map(os.path.exists, c.paths)), within_s=15)
    assert await turn(session, "c") == ["abc", 1]


@simulated(shards=1)
async def test_a_class_that_has_lost_its_directory_parks_its_objects(c, monkeypatch):
    session, _ = await begin(c)
    await turn(session, "a")
    without = replace(c.app.routines["Disk.add"], keeping=None)
    with monkeypatch.context() as patch:
        patch.setitem(c.app.routines, "Disk.add", without)
        await session.send("b")
        await reach_state(session, "parked")
    await session.resume()
    assert (await session.next_event()).value == ["ab", 1]


@pytest.mark.parametrize(("count", "room"), [(1, 0.8), (4, 2)])
@simulated(shards=1)
async def test_saves_that_do_not_fit_hold_nothing_and_stop_nobody(c, monkeypatch, count, room):
    for name in "PIECE_BYTES", "PACK_BYTES", "INLINE_BYTES_MAX":
        monkeypatch.setattr(layers, name, SIZE // 40)
    first, breaches = await begin(c)
    store, other = c.ledgers[0].store.blobs, await c.user.open("mirror")
    writers = [first] + [await c.user.open("writer") for _ in range(count - 1)]
    store.quota_bytes = int(room * SIZE)
    await asyncio.gather(*(each.send(f"w{n}") for n, each in enumerate(writers)))
    await asyncio.sleep(300)
    assert file_bytes(c) < 1.1 * SIZE * (count > 1) + 1
    assert await asyncio.wait_for(turn(other, "hello"), 5) == "hello"
    assert any("A call of Disk.add in session" in it for it in (await c.user.overview()).warnings)
    store.quota_bytes = 100 * SIZE
    for n, each in enumerate(writers):
        assert (await each.next_event()).value == [f"w{n}", 0]
    await crash_sandboxes(c)
    assert await turn(first, "x") == ["w0x", 1]
    assert not breaches and not (await c.user.overview()).warnings


def spoil_disks(monkeypatch, code, is_bad):
    """Returns the sandboxes on which directories are asked for, in order."""
    prepare, tried = Directories._prepare, []

    async def prepare_or_fail(self, held, job, root):
        tried.append(job.run.instance)
        vars(held.files).pop("prepare", None)
        if is_bad(job.run.instance):
            held.files.prepare = AsyncMock(side_effect=OSError(code, "its disk is bad"))
        await prepare(self, held, job, root)

    monkeypatch.setattr(Directories, "_prepare", prepare_or_fail)
    return tried


@pytest.mark.parametrize("code", [errno.ENOSPC, errno.EROFS, errno.EIO])
@simulated(shards=1)
async def test_a_session_leaves_a_sandbox_whose_disk_is_bad(c, monkeypatch, code):
    session, _ = await begin(c)
    await turn(session, "a")
    await crash_sandboxes(c)
    tried = spoil_disks(monkeypatch, code, lambda name: name == tried[0])
    async with asyncio.timeout(20):
        assert (await turn(session, "b"))[0] == "ab"
    assert len(set(tried)) == 2


@simulated(shards=1)
async def test_a_session_that_fits_nowhere_goes_wherever_room_is_made(c, monkeypatch):
    session, _ = await begin(c)
    roomy = set()
    tried = spoil_disks(monkeypatch, errno.ENOSPC, lambda name: name not in roomy)
    await session.send("a")
    await asyncio.sleep(100)
    assert sum(one != other for one, other in pairwise(tried)) < 10
    roomy.add(next(name for name in tried if name != tried[-1]))
    async with asyncio.timeout(40):
        assert (await session.next_event()).value[0] == "a"


@simulated(shards=1)
async def test_a_session_parks_if_every_disk_is_read_only(c, monkeypatch):
    session, _ = await begin(c)
    tried = spoil_disks(monkeypatch, errno.EROFS, lambda name: True)
    await session.send("a")
    await reach_state(session, "parked")
    assert len(tried) == len(set(tried)) == 2


@pytest.mark.parametrize(
    ("owner", "name"),
    [(scanning, "times_show_writes"), (scanning, "Watcher"), (DurableDirectory, "_clear")],
)
@simulated(shards=1)
async def test_a_disk_that_is_full_for_a_moment_only_delays_a_call(c, monkeypatch, owner, name):
    session, _ = await begin(c)
    with monkeypatch.context() as full:
        full.setattr(owner, name, Mock(side_effect=OSError(errno.ENOSPC, "full")))
        await session.send("a")
        await asyncio.sleep(5)
    async with asyncio.timeout(20):
        assert (await session.next_event()).value[0] == "a"


@simulated(shards=1)
async def test_an_error_in_copying_a_directory_hangs_no_call(c, monkeypatch, internal_errors):
    session, _ = await begin(c)
    await turn(session, "a")
    plant(monkeypatch, DurableDirectory, "resume")
    async with asyncio.timeout(20):
        assert (await turn(session, "b"))[0] == "ab"
    assert "planted" in internal_errors.pop()


@pytest.mark.parametrize("seed", range(3))
@simulated(shards=1, tenants={name: TenantConfig() for name in ("large", "small")})
async def test_saves_under_way_leave_another_tenant_its_part_of_the_quota(c, seed):
    declare_writer(c)
    quota = 20 * SIZE
    c.ledgers[0].store.blobs.quota_bytes = quota * 5 // 4
    await crash_hosts(c)
    await crash_sandboxes(c)
    sessions = [await c.user.open("writer", tenant="large") for _ in range(20)]
    small = await c.user.open("writer", tenant="small")
    await asyncio.sleep(10)
    await asyncio.gather(*(each.send("a") for each in sessions))
    await asyncio.sleep(100)
    assert 0.5 * quota <= file_bytes(c) <= 0.8 * quota
    assert await asyncio.wait_for(turn(small, "b"), 5) == ["b", 0]


@simulated(shards=1, tenants={name: TenantConfig() for name in ("large", "small")})
async def test_a_save_within_the_reserve_fits_whatever_others_hold(c):
    declare_writer(c)
    c.ledgers[0].store.blobs.quota_bytes = 25 * SIZE
    await crash_hosts(c)
    await crash_sandboxes(c)
    small = await c.user.open("writer", tenant="small")
    c.ledgers[0].store.blobs.used_bytes += 20 * SIZE
    await asyncio.sleep(10)
    assert await asyncio.wait_for(turn(small, "b"), 5) == ["b", 0]


@simulated(shards=1)
async def test_a_cancelled_save_is_swept_while_its_session_works(c, monkeypatch):
    monkeypatch.setattr("stoker.host.shards.manager.SWEEP_EVERY_S", 60)
    declare_writer(c)
    put, written = WatchedBlobs.put, []

    async def put_and_stall(self, given):
        await put(self, given)
        if packs := [name for name in given if name.startswith("0/d")]:
            written.extend(packs)
            await asyncio.sleep(2 * COMPACTED_S if len(written) <= 2 else 0)

    @c.app.agent
    async def hasty() -> None:
        disk = c.Disk()
        with suppress(TimeoutError):
            await asyncio.wait_for(disk.add("a"), 5)
        stoker.emit(await disk.add("b"))

    breaches = await watched(c)
    await crash_sandboxes(c)
    monkeypatch.setattr(WatchedBlobs, "put", put_and_stall)
    session = await c.user.open("hasty")
    await asyncio.sleep(COMPACTED_S)
    assert [name in blobs(c) for name in written] == [False, True]
    assert (await session.next_event()).value == ["b", 0] and not breaches


@simulated(shards=1)
async def test_a_session_waits_for_a_sound_sandbox_that_is_away(c, monkeypatch):
    session, _ = await begin(c)
    away, *_ = (it for it in c.config.nodes if any(i.pool == "sandbox" for i in it.instances))
    sound = {each.name for each in away.instances}
    spoil_disks(monkeypatch, errno.EROFS, lambda name: name not in sound)
    with c.faulty("kill", "node", [away.name]):
        await asyncio.sleep(10)
        await session.send("a")
        await asyncio.sleep(60)
    async with asyncio.timeout(20):
        assert (await session.next_event()).value[0] == "a"
