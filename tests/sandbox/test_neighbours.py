"""By default no call harms another session's, and a node keeps only the workers that it can."""

import asyncio
import errno
import os
from pathlib import Path

import psutil
import pytest

from stoker.limits import MIB
from stoker.protocol.outcomes import Retry
from stoker.sandbox.pool import crew, room
from stoker.system import memory
from tests.sandbox.rig import alive, failure, on, pids_in, sandboxes, until, value


@pytest.fixture
def started(tmp_path):
    return str(tmp_path / "started")


@pytest.mark.parametrize("harm", ["exit", "segfault", "thread", "block", "doze", "stubborn"])
async def test_the_first_bad_call_neither_stalls_nor_repeats_another_sessions(harm, started):
    async with sandboxes() as rig:
        waits = {"path": started + ".go", "started": started}
        neighbours = [rig.call("wait_for", waits, session=name) for name in "abc"]
        pids = await pids_in(started, 3)
        if harm in ("exit", "segfault", "thread"):
            result = await rig.call("crash", {"how": harm})
            assert (failure(result).kind, result.retry) == ("Crashed", Retry.COUNTED)
        else:
            rig.call(harm, {"started": started + "bad"}, timeout_s=3600)
            await pids_in(started + "bad")
        assert value(await rig.call("echo", {"text": "new"}, session="d")) == "new"
        Path(started + ".go").touch()  # noqa: ASYNC240
        assert {value(await each) for each in neighbours} == set(pids)
        assert await pids_in(started) == pids


async def test_a_session_that_keeps_crashing_leaves_the_warm_workers_to_others():
    async with sandboxes() as rig:
        await rig.call("crash", {"how": "exit"})
        await rig.until_no_worker_is_starting()
        warm = set(rig.boxes._runner._solo[False].workers)
        for _ in range(2 * crew.SPARES):
            assert failure(await rig.call("crash", {"how": "exit"})).kind == "Crashed"
        assert len(warm) >= crew.SPARES
        assert warm <= set(rig.boxes._runner._solo[False].workers)


async def test_workers_share_one_session_and_so_one_part_of_the_cpu(started):
    async with sandboxes() as rig:
        for name in "ab":
            rig.call("doze", {"started": started}, session=name)
        assert len({os.getsid(pid) for pid in await pids_in(started, 2)} - {os.getsid(0)}) == 1


async def test_many_more_objects_than_slots_keep_their_workers():
    async with sandboxes(slots=1) as rig:
        rig.bind()
        firsts = {n: await rig.call("Counter.add", target=on(1, object_id=n)) for n in "abcdefghij"}
        rig.boxes._runner._tend()
        for name, first in firsts.items():
            assert value(await rig.call("Counter.add", target=on(2, first, object_id=name))) == 2


@pytest.fixture
def free_mib(monkeypatch):
    free = [10_000]
    monkeypatch.setattr(room, "memory", lambda: [(10_000 * MIB, free[0] * MIB)])
    monkeypatch.setattr(room, "_FRESH_S", -1)
    return free


async def test_when_memory_is_tight_idle_objects_go_and_those_with_servers_last(
    free_mib, started, monkeypatch
):
    monkeypatch.setattr(crew, "TIGHT_IDLE_S", 0)
    async with sandboxes() as rig:
        rig.bind()
        await rig.call("Counter.serve", {"started": started}, target=on(1, object_id="server"))
        first = await rig.call("Counter.add", target=on(1))
        free_mib[0] = 900
        rig.boxes._runner._tend()
        free_mib[0] = 10_000
        await until(lambda: list(rig.boxes._runner._homes) == ["server"])
        assert all(map(alive, await pids_in(started)))
        assert value(await rig.call("Counter.add", target=on(2, first, send_state=True))) == 2


async def test_with_no_memory_left_calls_take_turns_and_operators_are_told(free_mib, started):
    async with sandboxes(slots=20) as rig:
        await rig.until_no_worker_is_starting()
        free_mib[0] = 10
        calls = [
            rig.call("wait_for", {"path": started + ".go", "started": started}) for _ in range(20)
        ]
        await until(lambda: "memory" in rig.ctx.warnings.get("workers", ""))
        Path(started + ".go").touch()  # noqa: ASYNC240
        assert len({value(each) for each in await asyncio.gather(*calls)}) <= crew.SPARES
        await until(lambda: not rig.ctx.warnings)


def test_a_cgroups_limit_counts_and_its_cache_is_free(tmp_path, monkeypatch):
    names = memory._CGROUPS[""][1:]
    monkeypatch.setattr(memory, "_CGROUPS", dict.fromkeys(("", "memory"), (str(tmp_path), *names)))
    for name, text in [("max", "1000"), ("current", "900"), ("stat", "anon 1\ninactive_file 50")]:
        (tmp_path / f"memory.{name}").write_text(text + "\n")
    if Path("/proc/self/cgroup").exists():
        assert (1000, 150) in room.memory()
    (tmp_path / "memory.max").write_text("max\n")
    assert len(room.memory()) == 1


def test_a_look_at_memory_outlasts_a_shortage_of_files(monkeypatch):
    def no_files():
        raise OSError(errno.EMFILE, "Too many open files")

    monkeypatch.setattr(psutil, "virtual_memory", no_files)
    assert not room.Headroom().tight(0)
