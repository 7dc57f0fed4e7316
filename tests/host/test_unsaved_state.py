"""What a failed call did to an object with on_failure="keep" lasts until it has been saved."""

import asyncio
import tempfile
from contextlib import suppress
from random import Random
from types import SimpleNamespace

import pytest

import stoker
from stoker.blobs.interface import BlobsFull, BlobSpace
from stoker.host.execution.local import LocalExecutor
from stoker.sandbox.directories import Directories
from stoker.sandbox.pool.blame import worker_lost
from stoker.sandbox.state import SandboxState
from stoker.workflow.calls import Parked
from stoker.workspace.directory import DurableDirectory, Need, NoRoom, under_quota
from tests.cells.test_growing import add, counts, first_cell, in_virtual_time
from tests.host.rig import crash_hosts, reach, reach_state, simulated, turn
from tests.host.test_directories import crash_sandboxes


async def begin(c):
    @c.app.stateful(on_failure="keep", directory=True)
    class Log:
        def __init__(self) -> None:
            self.lines = []

        async def add(self, line: str) -> list[str]:
            self.lines.append(line)
            c.runs[line] += 1
            c.box, c.path = stoker.step().instance, stoker.directory()
            await asyncio.sleep(100 if line == "cancel" else 4)
            if line == "unsavable":
                self.lines.append(iter(()))
                return []
            if line in ("raise", "retry", "park"):
                raise ValueError(line)
            return self.lines

        def snapshot(self) -> list[str]:
            return self.lines

        def restore(self, saved: list[str]) -> None:
            self.lines = saved

    @c.app.agent
    async def both(one: Log, other: Log) -> list[str]:
        return (await asyncio.gather(one.add("a"), one.add("b"), other.add("c")))[-1]

    @c.app.agent
    async def later(log: Log, line: str, wait_s: int) -> None:
        await asyncio.sleep(wait_s)
        with suppress(stoker.CallFailed):
            await log.add.options(retries=0)(line)

    @c.app.agent
    async def keeper() -> None:
        log = Log()
        while (text := await stoker.receive(str)) != "restart":
            if text == "lend":
                stoker.emit(await both(log, log))
                continue
            if text == "share":
                stoker.emit(
                    await asyncio.gather(later(log, "raise", 0), later(log, "unsavable", 1))
                )
                continue
            if text == "lend and raise":
                stoker.emit(await later(log, "raise", 0))
                continue
            if text == "time out":
                with suppress(stoker.CallFailed):
                    await log.add.options(retries=0, timeout=1)("raise")
                stoker.emit(None)
                continue
            answer = None
            for call in [log.add.options(retries=9 * (it == "retry"))(it) for it in text.split()]:
                with suppress(stoker.CallFailed, TimeoutError):
                    answer = await asyncio.wait_for(call, 5 if text == "cancel" else None)
            if text == "park" and not c.runs["mended"]:
                asyncio.get_running_loop().abandon_step(Parked("for the test"))
            stoker.emit(answer)
        stoker.restart()

    c.folder = tempfile.TemporaryDirectory()
    c.config.directories = c.folder.name
    await crash_sandboxes(c)
    return await c.user.open("keeper")


@pytest.mark.parametrize(("line", "times"), [("cancel", 1), ("raise", 1), ("retry", 10)])
@simulated(shards=1)
async def test_a_drain_waits_for_the_save(c, line, times):
    session = await begin(c)
    await session.send(line)
    await asyncio.sleep(2)
    await c.user.drain(first := c.box)
    await session.next_event()
    await asyncio.sleep(5)
    assert await turn(session, "last") == [line] * times + ["last"] and c.box != first


@in_virtual_time
async def test_a_move_to_another_cell_waits_for_the_save():
    async with first_cell(shards=1) as c:
        session = await begin(c)
        await add(c, 1, 0)
        await session.send("retry")
        await reach(lambda: c.runs["retry"] == 2)
        await c.growth.replan({0: 0, 1: 1})
        await session.next_event()
        assert await counts(c) == [0, 1]
        assert await turn(session, "last") == ["retry"] * 10 + ["last"]


@simulated(shards=1)
async def test_a_drain_waits_for_a_retry_after_a_takeover(c):
    session = await begin(c)
    await session.send("retry")
    await reach(lambda: c.runs["retry"] == 4)
    await c.user.drain(c.box)
    await asyncio.sleep(4.05)
    await crash_hosts(c)
    await session.next_event()
    assert await turn(session, "last") == ["retry"] * 10 + ["last"]


@pytest.mark.parametrize("crash_after_s", [None, 1, 100])
@simulated(shards=1)
async def test_a_parked_session_saves_when_it_is_resumed(c, monkeypatch, crash_after_s):
    session = await begin(c)
    await session.send("park")
    await reach_state(session, "parked")
    if crash_after_s:
        await asyncio.sleep(crash_after_s)
        await crash_hosts(c)
    await asyncio.sleep(100)
    start, later = LocalExecutor.start, asyncio.get_running_loop().call_later
    monkeypatch.setattr(LocalExecutor, "start", lambda *given: later(2, start, *given))
    c.runs["mended"] = 1
    await session.resume()
    await session.next_event()
    assert await turn(session, "last") == ["park", "last"]


@simulated(shards=1)
async def test_a_full_disk_evicts_only_what_is_saved(c, monkeypatch):
    session = await begin(c)
    monkeypatch.setattr(Directories, "_disk_is_tight", lambda _: True)
    monkeypatch.setattr("stoker.sandbox.directories.TIGHT_IDLE_S", 1)
    await turn(session, "retry")
    await reach(lambda: c.counters()["sandbox_objects_evicted"])
    assert await turn(session, "last") == ["retry"] * 10 + ["last"]


@simulated(shards=1)
async def test_a_call_that_is_undone_takes_no_other_with_it(c):
    session = await begin(c)
    assert await turn(session, "raise unsavable last") == ["raise", "last"]


@simulated(shards=1)
async def test_a_save_that_finds_no_room_lets_the_next_call_run(c, monkeypatch):
    session, save = await begin(c), DurableDirectory.save

    async def cramped(files, *args):
        if (c.path / "large").exists():
            raise NoRoom(1)
        await save(files, *args)

    monkeypatch.setattr(DurableDirectory, "save", cramped)
    monkeypatch.setattr(DurableDirectory, "has_room", lambda *_: asyncio.sleep(0, False))
    await session.send("cancel")
    await asyncio.sleep(2)
    (c.path / "large").touch()
    await session.next_event()
    async with asyncio.timeout(60):
        assert await turn(session, "last") == ["last"]


@simulated(shards=1)
async def test_an_object_that_is_lent_twice_has_one_queue(c):
    session = await begin(c)
    async with asyncio.timeout(60):
        assert await turn(session, "lend") == ["a", "b", "c"]


@simulated(shards=1)
async def test_a_lent_object_ends_with_its_maker(c):
    await turn(session := await begin(c), "lend")
    await crash_hosts(c)
    await session.send("restart")
    first = c.path
    await turn(session, "lend")
    assert not first.exists()


@in_virtual_time
async def test_packs_that_are_sent_together_stay_out_of_the_headroom():
    stored = {}

    async def put(blobs):
        await asyncio.sleep(1)
        stored.update(blobs)

    async def space():
        return BlobSpace(sum(map(len, stored.values())), 50_000)

    async def offload(work, *args):
        return work(*args)

    blobs = SimpleNamespace(put=put, space=space)
    files = DurableDirectory("/unused", stoker.Directory(), blobs, 0, offload, 5, "")
    packs = (Random(seed).randbytes(16_000) for seed in range(4))
    with pytest.raises(BlobsFull):
        await files._put_all(
            "p", packs, [], lambda more, _: files.has_room(Need(more), under_quota)
        )
    assert len(stored) == 2


@simulated(shards=1)
async def test_another_agents_call_that_is_undone_takes_no_other_with_it(c):
    await turn(session := await begin(c), "share")
    assert await turn(session, "last") == ["raise", "last"]


@pytest.mark.parametrize("takeover", [False, True])
@simulated(shards=1)
async def test_failed_attempts_whose_work_is_lost_use_no_retry(c, takeover):
    await (session := await begin(c)).send("retry")
    await asyncio.sleep(20)
    await asyncio.gather(crash_sandboxes(c), crash_hosts(c) if takeover else asyncio.sleep(0))
    await session.next_event()
    assert (await turn(session, "last")).count("retry") == 10


@pytest.mark.parametrize("line", ["raise", "time out", "lend and raise"])
@simulated(shards=1)
async def test_a_failure_that_its_agent_has_seen_is_saved(c, monkeypatch, line):
    session, begin_job = await begin(c), Directories.begin

    def never_save_apart(directories, job):
        if job.failed or not job.only_saves:
            begin_job(directories, job)

    with monkeypatch.context() as patch:
        patch.setattr(Directories, "begin", never_save_apart)
        await session.send(line)
        await asyncio.sleep(30)
    await asyncio.gather(crash_sandboxes(c), crash_hosts(c))
    await session.next_event()
    assert await turn(session, "last") == ["raise", "last"] and c.runs["raise"] == 1


@simulated(shards=1)
async def test_a_failure_is_heard_though_there_is_no_room_for_its_work(c, monkeypatch):
    session, save = await begin(c), DurableDirectory.save

    async def cramped(files, *args):
        if (c.path / "large").exists():
            raise NoRoom(1)
        await save(files, *args)

    monkeypatch.setattr(DurableDirectory, "save", cramped)
    await session.send("raise")
    await asyncio.sleep(2)
    (c.path / "large").touch()
    async with asyncio.timeout(60):
        await session.next_event()
        assert await turn(session, "last") == ["last"]


@pytest.mark.parametrize("how", ["sent again", "evicted"])
@simulated(shards=1)
async def test_nor_do_those_whose_work_is_lost_on_a_sandbox_that_stays(c, monkeypatch, how):
    states, start = [], SandboxState.start
    monkeypatch.setattr(SandboxState, "start", lambda *it: states.append(it[0]) or start(*it))
    await (session := await begin(c)).send("retry")
    await reach(lambda: c.runs["retry"] == 5)
    (job,) = states[-1]._jobs.values()
    if how == "evicted":
        await reach(
            lambda: not states[-1]._jobs and states[-1].evict(job.invoke.target.object, True)
        )
    else:
        states[-1].settle(job, worker_lost())
    await session.next_event()
    assert (await turn(session, "last")).count("retry") == 10
