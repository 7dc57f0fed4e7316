"""Stateless tools in real worker processes."""

import asyncio
import os
import signal
import time
from pathlib import Path

import psutil
import pytest

from stoker.errors import ConfigError
from stoker.limits import MIB, VALUE_BYTES_MAX
from stoker.protocol.outcomes import OutcomeStatus, Retry
from stoker.sandbox.node import PAUSED_S, open_sandboxes
from stoker.sandbox.pool import crew
from stoker.sandbox.pool import shared as sharing
from stoker.sandbox.pool.spawner import LOAD_KILLS_MAX
from tests.sandbox.rig import (
    Rig,
    alive,
    doomed,
    failure,
    forker_of,
    kill_forker_and_all_workers,
    pids_in,
    sandboxes,
    step,
    until,
    value,
)
from tests.sandbox.tools_app import TREE_SIZE


@pytest.fixture
def started(tmp_path):
    return str(tmp_path / "started")


async def until_settled(rig, run):
    """As a host does, try again for as long as the failure is the sandbox's."""
    while (result := await rig.start(run)).retry is Retry.FREE:
        pass
    return result


async def test_tools_that_opt_in_share_a_worker_and_sync_ones_do_not():
    async with sandboxes() as rig:
        assert rig.boxes.versions == ("1",)
        shared = {
            value(r) for r in await asyncio.gather(*(rig.call("shared_pid") for _ in range(500)))
        }
        value(await rig.call("sync_pid"))
        await rig.until_no_worker_is_starting()
        own = value(await rig.call("sync_pid"))
        assert len(shared) == 1
        assert len({*shared, own, os.getpid()}) == 3
        assert value(await rig.call("sync_pid")) == own
        assert value(await rig.call("key", key="the-key")).startswith("the-key-")
    assert not any(map(alive, [*shared, own]))


async def test_large_values_pass_and_oversized_results_fail_at_once():
    async with sandboxes() as rig:
        text = "y" * (15 * MIB)
        large, small = rig.call("echo", {"text": text}), rig.call("echo", {"text": "z"})
        assert (value(await large), value(await small)) == (text, "z")
        result = await rig.call("oversized")
        assert result.retry is Retry.NEVER
        assert f"{VALUE_BYTES_MAX:,}" in failure(result).message


async def test_a_tool_that_holds_a_core_stalls_nothing_else(started):
    async with sandboxes() as rig:
        spinning = step("spin", {"started": started})
        rig.start(spinning)
        (pid,) = await pids_in(started)
        lease = rig.boxes.state.lease_until
        assert value(await rig.call("echo", {"text": "hi"})) == "hi"
        await until(lambda: rig.boxes.state.lease_until > lease)
        rig.abort(spinning)
        await until(lambda: not alive(pid))


@pytest.mark.parametrize("tool", ["async_tree", "shared_async_tree", "sync_tree"])
async def test_cancelling_kills_the_whole_process_tree(tool, started):
    async with sandboxes() as rig:
        worker = value(await rig.call("shared_pid"))
        run = step(tool, {"started": started})
        rig.start(run)
        pids = await pids_in(started, TREE_SIZE)
        rig.abort(run)
        await until(lambda: not any(map(alive, pids)))
        assert value(await rig.call("shared_pid")) == worker


async def test_cancelling_spares_the_processes_of_a_neighbour(started):
    async with sandboxes() as rig:
        cancelled, spared = (step("shared_async_tree", {"started": started + n}) for n in "ab")
        rig.start(cancelled), rig.start(spared)
        dead, living = [await pids_in(started + n, TREE_SIZE) for n in "ab"]
        rig.abort(cancelled)
        await until(lambda: not any(map(alive, dead)))
        assert all(map(alive, living))
    await until(lambda: not any(map(alive, living)))


ASYNC = ["block", "stubborn", "threaded", "forks"]


@pytest.mark.parametrize("tool", ["spin", *ASYNC, *(f"shared_{name}" for name in ASYNC)])
async def test_a_timeout_is_reported_only_once_the_tool_is_dead(tool, started):
    async with sandboxes() as rig:
        result, pid = await rig.time_out_once_started(tool, started)
        assert doomed(pid)
        assert (failure(result).kind, result.retry) == ("Timeout", Retry.COUNTED)
        await until(lambda: not alive(pid))
        assert value(await rig.call("echo", {"text": "next"})) == "next"


@pytest.mark.parametrize("stall_s", [0, PAUSED_S + 0.5])
async def test_a_timeout_is_never_early_and_is_free_only_if_the_node_stalled(stall_s, started):
    async with sandboxes() as rig:
        waits = {"path": started + ".never", "started": started}
        began = time.monotonic()
        answer = rig.call("wait_for", waits, timeout_s=0.3)
        time.sleep(stall_s)  # noqa: ASYNC251
        result = await answer
        late_s = time.monotonic() - began - 0.3
        assert failure(result).kind == "Timeout"
        assert late_s >= 0
        if stall_s:
            assert result.retry is Retry.FREE
        else:
            assert result.retry is Retry.COUNTED or late_s > PAUSED_S


async def test_a_short_stall_of_the_node_uses_none_of_a_timeout(tmp_path, started):
    async with sandboxes() as rig:
        waits = {"path": str(tmp_path / "go"), "started": started}
        await rig.until_no_worker_is_starting()
        answer = rig.call("wait_for", waits, timeout_s=2)
        time.sleep(2 + PAUSED_S / 10)  # noqa: ASYNC251
        await pids_in(started)
        (tmp_path / "go").touch()
        assert (await answer).status is OutcomeStatus.OK


@pytest.mark.parametrize("how", ["exit", "segfault"])
async def test_a_crash_fails_the_culprit_and_frees_its_neighbours(how, started):
    async with sandboxes() as rig:
        waits = {"path": started + ".never", "started": started}
        neighbours = [rig.call("shared_wait_for", waits) for _ in range(3)]
        await pids_in(started, 3)
        result = await rig.call("shared_crash", {"how": how})
        assert (failure(result).kind, result.retry) == ("Crashed", Retry.COUNTED)
        assert [(await each).retry for each in neighbours] == [Retry.FREE] * 3
        assert value(await rig.call("echo", {"text": "next"})) == "next"


async def test_a_crash_with_no_known_cause_is_traced_by_running_suspects_alone(tmp_path, started):
    async with sandboxes() as rig:
        waits = {"path": str(tmp_path / "go"), "started": started}
        innocent = asyncio.create_task(until_settled(rig, step("shared_wait_for", waits)))
        await pids_in(started)
        culprit = await until_settled(rig, step("shared_crash", {"how": "thread"}))
        (tmp_path / "go").touch()
        assert (failure(culprit).kind, culprit.retry) == ("Crashed", Retry.COUNTED)
        assert (await innocent).status is OutcomeStatus.OK


async def test_a_crash_in_a_thread_is_not_blamed_on_the_call_that_has_the_loop(started):
    async with sandboxes() as rig:
        culprit = rig.call(
            "shared_crash_in_a_thread_once", {"exists": started + "b", "started": started}
        )
        await pids_in(started)
        innocent = rig.call("shared_doze", {"started": started + "b"})
        assert (await culprit).retry is Retry.FREE
        Path(started + "b.go").touch()  # noqa: ASYNC240
        assert (await innocent).status is OutcomeStatus.OK


async def test_a_worker_killed_from_outside_costs_its_call_no_retry(started):
    async with sandboxes() as rig:
        answer = rig.call("spin", {"started": started})
        os.kill((await pids_in(started))[0], signal.SIGKILL)
        assert (await answer).retry is Retry.FREE


async def test_a_daemon_dies_with_a_worker_that_had_no_time_to_tether_it(started):
    async with sandboxes() as rig:
        result = await rig.call("leave_a_daemon_and_crash", {"started": started})
        assert failure(result).kind == "Crashed"
        (daemon,) = await pids_in(started)
        await until(lambda: not alive(daemon))


async def test_the_exit_status_of_a_child_on_a_terminal_is_left_for_the_tool():
    async with sandboxes() as rig:
        assert value(await rig.call("status_on_a_terminal")) == 7


async def test_sys_exit_is_an_ordinary_failure():
    async with sandboxes() as rig:
        worker = value(await rig.call("shared_pid"))
        for tool in ("crash", "shared_crash"):
            assert failure(await rig.call(tool, {"how": "sys.exit"})).kind == "SystemExit"
        assert value(await rig.call("shared_pid")) == worker


async def test_an_app_that_cannot_load_stops_the_node_and_says_why(tmp_path):
    (tmp_path / "bad.py").write_text("raise ValueError('no such setting')")
    rig = Rig(open_sandboxes, str(tmp_path / "bad.py"), 1)
    with pytest.raises(ConfigError, match="no such setting"):
        await rig.boxes.run(rig)


@pytest.mark.parametrize("kills", [2, 99])
async def test_being_killed_while_loading_stops_the_node_only_if_it_goes_on(kills, tmp_path):
    (app := tmp_path / "app.py").write_text(f"""
import os, stoker
os.mkdir(os.path.join({str(tmp_path)!r}, f"try{{os.getpid()}}"))
if sum(name.startswith("try") for name in os.listdir({str(tmp_path)!r})) <= {kills}:
    os.kill(os.getpid(), 9)
app = stoker.App("late")
""")
    if kills < LOAD_KILLS_MAX:
        async with sandboxes(app=str(app)) as rig:
            assert rig.boxes.versions == ("1",)
    else:
        rig = Rig(open_sandboxes, str(app), 1)
        with pytest.raises(ConfigError, match="code -9"):
            await rig.boxes.run(rig)


async def test_new_calls_avoid_a_shared_worker_that_is_blocked(started, caplog):
    async with sandboxes() as rig:
        rig.call("shared_block", {"started": started})
        (blocked,) = await pids_in(started)
        await until(lambda: "block blocks a shared worker" in caplog.text)
        assert value(await rig.call("shared_pid")) != blocked


@pytest.mark.parametrize(
    ("change", "why"),
    [("raise OSError('gone')", "gone"), ("app.version = '2'", "lost version 1")],
)
async def test_a_node_whose_workers_no_longer_start_stops_serving(change, why, tmp_path, caplog):
    (needed := tmp_path / "needed").write_text("")
    source = f"from tests.sandbox.tools_app import app\nexec(open({str(needed)!r}).read())"
    (folder := tmp_path / "app").mkdir()  # A changed file in there is refused for itself.
    (path := folder / "changing.py").write_text(source)
    async with sandboxes(app=str(path)) as rig:
        worker = value(await rig.call("pid"))
        needed.write_text(change)
        await kill_forker_and_all_workers(worker)
        await until(lambda: why in caplog.text and not rig.boxes.serving)
        assert "a tool worker cannot start" in rig.ctx.warnings["import"]
        needed.write_text("")
        assert value(await until_settled(rig, step("echo", {"text": "back"}))) == "back"
        await until(lambda: rig.boxes.serving)
        assert "import" not in rig.ctx.warnings


async def test_calls_run_again_for_free_if_the_reaper_is_killed(started):
    async with sandboxes() as rig:
        answer = rig.call("spin", {"started": started})
        (worker,) = await pids_in(started)
        psutil.Process(worker).parent().kill()
        assert (await answer).retry is Retry.FREE
        await until(lambda: not alive(worker))
        assert value(await until_settled(rig, step("sync_pid"))) != worker


async def test_a_call_outlives_the_forker(tmp_path, started):
    async with sandboxes() as rig:
        answer = rig.call("sync_wait_for", {"path": str(tmp_path / "go"), "started": started})
        (worker,) = await pids_in(started)
        (forker := forker_of(worker)).kill()
        await until(lambda: not alive(forker.pid))
        (tmp_path / "go").touch()
        assert value(await answer) == worker
        for _ in range(2 * crew.SPARES):
            assert failure(await rig.call("crash", {"how": "exit"})).kind == "Crashed"


async def test_a_stopped_forker_and_reaper_stall_no_call(started):
    async with sandboxes() as rig:
        answer = rig.call("spin", {"started": started})
        (worker,) = await pids_in(started)
        forker_of(worker).suspend()
        psutil.Process(worker).parent().suspend()
        os.kill(worker, signal.SIGKILL)
        async with asyncio.timeout(60):
            assert (await answer).retry is Retry.FREE
            assert value(await rig.call("sync_pid")) != worker


async def test_a_burst_of_sync_calls_all_run_at_once(tmp_path, started):
    async with sandboxes(slots=40) as rig:
        waits = {"path": str(tmp_path / "go"), "started": started}
        answers = [rig.call("sync_wait_for", waits) for _ in range(40)]
        await pids_in(started, 40)
        (tmp_path / "go").touch()
        assert len({value(await each) for each in answers}) == 40


async def test_a_sync_tool_runs_as_in_a_script():
    async with sandboxes() as rig:
        assert value(await rig.call("like_a_script", key="first")).startswith("first-")
        assert "StopIteration" in failure(await rig.call("sync_raise")).traceback
        assert value(await rig.call("like_a_script", key="second")).startswith("second-")


async def test_stopping_a_call_spares_a_client_that_another_started_for_all(started):
    async with sandboxes() as rig:
        assert value(await rig.call("shared_lazy_client")) is True
        result, worker = await rig.time_out_once_started("shared_lazy_client", started)
        assert failure(result).kind == "Timeout"
        assert alive(worker)
        assert value(await rig.call("shared_lazy_client")) is True


async def test_stopping_the_call_that_started_a_client_leaves_none_broken(started):
    async with sandboxes() as rig:
        result, _ = await rig.time_out_once_started("shared_lazy_client", started)
        assert failure(result).kind == "Timeout"
        assert value(await rig.call("shared_lazy_client")) is True


async def test_a_tool_that_will_not_stop_costs_its_neighbours_only_once(started):
    async with sandboxes() as rig:
        await rig.time_out_once_started("shared_threaded", started)
        shared = value(await rig.call("shared_pid"))
        result, _ = await rig.time_out_once_started("shared_threaded", started, 2)
        assert failure(result).kind == "Timeout"
        assert value(await rig.call("shared_pid")) == shared


async def test_calls_that_wedge_a_worker_run_again_here_and_alone(started, monkeypatch):
    """If they went back to the host, they would wedge a worker on every node in turn."""
    monkeypatch.setattr(sharing, "WEDGED_ROUNDS", 4)
    async with sandboxes() as rig:
        bystander = rig.call(
            "shared_wait_for", {"path": started + ".never", "started": started + "a"}
        )
        blockers = [rig.call("shared_doze", {"started": started}, timeout_s=3600) for _ in range(2)]
        assert (await bystander).retry is Retry.FREE
        assert not any(each.done() for each in blockers)
        assert len(set(await pids_in(started, 3))) == 3
        Path(started + ".go").touch()  # noqa: ASYNC240
        assert [(await each).status for each in blockers] == [OutcomeStatus.OK] * 2
        assert not rig.boxes._due


@pytest.mark.parametrize("tool", ["wait_for", "shared_wait_for", "sync_wait_for"])
async def test_a_worker_that_a_signal_has_stopped_is_resumed(tool, tmp_path, started):
    async with sandboxes() as rig:
        answer = rig.call(tool, {"path": str(tmp_path / "go"), "started": started})
        (worker,) = await pids_in(started)
        os.kill(worker, signal.SIGSTOP)
        (tmp_path / "go").touch()
        assert value(await asyncio.wait_for(answer, 60)) == worker


@pytest.mark.parametrize("cause", ["a tool", "a signal's handler"])
async def test_bystanders_get_out_of_a_worker_that_is_wedged(cause, started, monkeypatch):
    monkeypatch.setattr(sharing, "WEDGED_ROUNDS", 4)
    async with sandboxes() as rig:
        bystander = rig.call("shared_wait_with_a_handler_that_blocks", {"started": started})
        (worker,) = await pids_in(started)
        if cause == "a tool":
            rig.call("shared_block", {"started": started})
        else:
            os.kill(worker, signal.SIGUSR1)
        assert (await bystander).retry is Retry.FREE
        assert value(await rig.call("shared_pid")) != worker
