"""Nothing that a call or an object has started outlives it, or reaches another session."""

import asyncio
import os
from pathlib import Path

import pytest

from stoker.protocol.outcomes import Retry
from stoker.protocol.steps import Discard, Release
from stoker.sandbox.node import inline_sandboxes
from tests.sandbox import rig as rigs
from tests.sandbox.leaky_app import CHANGES, WAYS, app
from tests.sandbox.rig import BOX, alive, doomed, failure, on, pids_in, step, until, value

every_way = pytest.mark.parametrize("how", [how for how in WAYS if how != "nothing"])


def sandboxes(**options):
    return rigs.sandboxes(app=str(Path(__file__).with_name("leaky_app.py")), **options)


@pytest.fixture
def effects(tmp_path):
    return str(tmp_path / "effects")


async def assert_stopped(rig, effects, box="SharedBox"):
    """Each writer is dead, or else is a shared worker that writes no more as its loop turns."""
    living = {pid for pid in set(await pids_in(effects)) if not doomed(pid)}
    size = os.path.getsize(effects)  # noqa: ASYNC240
    if living:
        rig.bind(session="witness")
        target = on(1, object_id="witness") if box else None
        name = f"{box}.behave" if box else "shared_behave"
        worker = await rig.call(name, {"how": "tidily"}, target=target, session="witness")
        assert living == {value(worker)}
        await asyncio.sleep(0.05)
    assert os.path.getsize(effects) == size  # noqa: ASYNC240


@every_way
@pytest.mark.parametrize("box", ["Box", "SharedBox"])
async def test_a_binding_is_released_only_once_all_that_its_object_left_has_ended(
    box, how, effects
):
    async with sandboxes() as rig:
        rig.bind()
        value(await rig.call(f"{box}.leave", {"how": how, "path": effects}, target=on(1)))
        await pids_in(effects, 3)
        rig.boxes.release(Release(BOX, "s", 0, 1, 1))
        await until(lambda: rig.freed)
        await assert_stopped(rig, effects)


@every_way
@pytest.mark.parametrize("tool", ["leave", "shared_leave"])
async def test_a_timeout_is_reported_only_once_all_that_the_call_began_has_ended(
    tool, how, effects
):
    async with sandboxes() as rig:
        answer = rig.call(tool, {"how": how, "path": effects, "then": "wait"}, timeout_s=3600)
        await pids_in(effects, 3)
        rig.time_out()
        assert failure(await answer).kind == "Timeout"
        await assert_stopped(rig, effects, box=None)


@pytest.mark.parametrize("tool", ["leave", "shared_leave"])
@pytest.mark.parametrize("how", ["thread", "call_later", "popen"])
async def test_that_holds_if_the_call_returns_before_it_hears_of_its_timeout(tool, how, effects):
    async with sandboxes() as rig:
        answer = rig.call(tool, {"how": how, "path": effects, "then": "block"}, timeout_s=3600)
        await pids_in(effects)
        rig.time_out()
        Path(effects + ".go").touch()  # noqa: ASYNC240
        assert failure(await answer).kind == "Timeout"
        await assert_stopped(rig, effects, box=None)


@pytest.mark.parametrize("how", ["call_later", "timer of nobody"])
async def test_a_failure_is_reported_only_once_what_the_call_left_has_ended(how, effects):
    async with sandboxes() as rig:
        result = await rig.call("leave", {"how": how, "path": effects, "then": "raise"})
        assert (failure(result).kind, result.retry) == ("OSError", Retry.COUNTED)
        assert all(map(doomed, await pids_in(effects)))


@every_way
async def test_that_holds_in_a_shared_worker_too(how, effects):
    async with sandboxes() as rig:
        args = {"how": how, "path": effects, "then": "raise once it writes"}
        result = await rig.call("shared_leave", args)
        assert (failure(result).kind, result.retry) == ("OSError", Retry.COUNTED)
        await assert_stopped(rig, effects, box=None)


async def test_and_for_the_callback_of_a_process_pool_that_was_there_before(effects):
    async with sandboxes() as rig:
        value(await rig.call("fail_in_a_process_pools_callback", {"path": effects}))
        failure(await rig.call("fail_in_a_process_pools_callback", {"path": effects}))
        await assert_stopped(rig, effects, box=None)


@pytest.mark.parametrize(("beside", "how"), [("thread", "nothing"), ("nothing", "popen")])
async def test_a_shared_worker_outlives_a_failure_whose_leftovers_it_can_end(beside, how, effects):
    async with sandboxes() as rig:
        worker = value(await rig.call("shared_leave", {"how": beside, "path": effects}))
        args = {"how": how, "path": effects, "then": "raise"}
        for answer in [rig.call("shared_leave", args) for _ in range(5)]:
            assert failure(await answer).kind == "OSError"
        assert value(await rig.call("shared_behave", {"how": ""})) == worker


@pytest.mark.parametrize("how", ["gather", "pool of connections"])
async def test_an_ordinary_failure_does_not_cost_a_shared_worker(how, effects):
    async with sandboxes() as rig:
        worker = value(await rig.call("shared_behave", {"how": ""}))
        result = await rig.call("fail_ordinarily", {"how": how, "path": effects})
        assert failure(result).kind == "OSError"
        await assert_stopped(rig, effects, box=None)
        assert value(await rig.call("shared_behave", {"how": ""})) == worker


WITH_A_THREAD = """
import os, queue, threading, stoker
app, work = stoker.App("helped"), queue.Queue()
threading.Thread(target=work.get, daemon=True).start()

@app.tool
async def fail() -> None:
    raise OSError(os.getpid())
"""


async def test_or_what_it_may_have_given_to_a_thread_of_the_import(tmp_path):
    (path := tmp_path / "helped_app.py").write_text(WITH_A_THREAD)
    async with rigs.sandboxes(app=str(path)) as rig:
        assert doomed(int(failure(await rig.call("fail")).message))


@pytest.mark.parametrize("box", ["Box", "SharedBox", "PlainBox", "SharedPlainBox"])
async def test_a_method_never_runs_beside_what_a_failed_one_left(box, effects):
    async with sandboxes() as rig:
        rig.bind()
        # A plain class's worker is killed so soon that the thread might never give its pid.
        then = "raise once it writes" if box == "PlainBox" else "raise"
        args = {"how": "thread", "path": effects, "then": then}
        failure(await rig.call(f"{box}.leave", args, target=on(1)))
        (first, *_) = await pids_in(effects)
        assert value(await rig.call(f"{box}.behave", {"how": ""}, target=on(1))) != first
        assert doomed(first)


async def test_no_object_sees_what_another_put_in_a_global():
    async with sandboxes() as rig:
        for name in "abcdefgh":
            rig.bind(session=name)
            target = on(1, object_id=name)
            said = await rig.call("Box.remember", {"secret": name}, target=target, session=name)
            assert value(said) == [name]
            rig.boxes.discard(Discard(BOX, name, [name]))


async def test_a_quiet_shared_worker_outlives_its_objects_and_its_stopped_calls(effects):
    async with sandboxes() as rig:
        rig.bind()
        workers = set()
        for name, how in enumerate(["nothing", "task", "call_later", "popen", "nothing"]):
            target = on(1, object_id=str(name))
            first = await rig.call("SharedBox.behave", {"how": "tidily"}, target=target)
            target = on(2, first, object_id=str(name))
            args = {"how": how, "path": effects}
            workers.add(value(await rig.call("SharedBox.leave", args, target=target)))
            rig.boxes.discard(Discard(BOX, "s", [str(name)]))
            await until(lambda: not rig.boxes._runner._homes)
        stateless = value(await rig.call("shared_behave", {"how": "tidily"}))
        await rig.time_out_once_started("shared_clean_up_when_cancelled", effects + "2")
        assert len(workers) == 1
        assert all(map(alive, [stateless, *workers]))
        assert not rig.ctx.counters["sandbox_workers_killed"]


async def test_a_session_that_cost_a_shared_worker_shares_none_again_and_is_reported(effects):
    async with sandboxes() as rig:
        rig.bind()
        await rig.call("SharedBox.leave", {"how": "thread", "path": effects}, target=on(1))
        rig.boxes.discard(Discard(BOX, "s", ["o"]))
        await until(lambda: not rig.boxes._runner._homes)
        calls = [rig.call("SharedBox.behave", {"how": ""}, target=on(1, object_id=n)) for n in "ab"]
        assert len({value(await each) for each in calls}) == 2
        assert "SharedBox" in " ".join(rig.ctx.warnings.values())
        rig.bind(session="other")
        targets = [on(1, object_id=n) for n in "cd"]
        calls = [
            rig.call("SharedBox.behave", {"how": ""}, target=it, session="other") for it in targets
        ]
        assert len({value(await each) for each in calls}) == 1, "no other session pays for it"


@pytest.mark.parametrize("how", [*(how for how in WAYS if how != "nothing"), *CHANGES])
async def test_a_worker_in_which_a_call_left_something_serves_only_that_session(how, effects):
    async with sandboxes() as rig:
        tool, args = ("leave", {"path": effects}) if how in WAYS else ("behave", {})
        worker = value(await rig.call(tool, {"how": how, **args}, session="untidy"))
        others = [rig.call("behave", {"how": ""}, session=str(n)) for n in range(8)]
        assert worker not in [value(await each) for each in others]
        assert value(await rig.call("behave", {"how": ""}, session="untidy")) == worker


@pytest.mark.parametrize(
    ("tool", "how"), [("behave", ""), ("behave", "fork and return"), ("sync_behave", "")]
)
async def test_a_worker_that_is_left_as_it_was_found_serves_the_next_session(tool, how):
    async with sandboxes() as rig:
        await rig.call(tool, {"how": how})
        await rig.until_no_worker_is_starting()
        pids = [value(await rig.call(tool, {"how": how}, session=name)) for name in "abc"]
        assert len(set(pids)) == 1


@pytest.mark.parametrize("room", [True, False])
async def test_a_warm_worker_serves_only_one_tenant(room):
    async with sandboxes() as rig:
        await rig.call("behave", {"how": ""}, tenant="a")
        await rig.until_no_worker_is_starting()
        if not room:
            rig.boxes._runner._spawner._room.lacks = lambda workers: "memory"
        tenants = [*"aaaaaaaa", *"abc" * 8]
        calls = [rig.call("behave", {"how": ""}, tenant=each, session=each) for each in tenants]
        served = {(value(await call), tenant) for call, tenant in zip(calls, tenants, strict=True)}
        assert len(served) == len(dict(served))
        if room:
            again = value(await rig.call("behave", {"how": ""}, tenant="b"))
            assert (again, "b") in served


@pytest.mark.parametrize(("kind", "cleans"), [("", True), ("shared_", True), ("isolated_", False)])
async def test_an_async_tool_can_clean_up_unless_it_is_isolated(kind, cleans, effects):
    async with sandboxes() as rig:
        _, worker = await rig.time_out_once_started(f"{kind}clean_up_when_cancelled", effects)
        assert os.path.exists(effects + ".cleaned") == cleans  # noqa: ASYNC240
        assert doomed(worker) == (kind != "shared_")


@pytest.mark.parametrize("tool", ["throw", "shared_throw", "sync_throw"])
async def test_whatever_a_tool_raises_fails_its_call_and_no_other(tool, effects):
    names = ["GeneratorExit", "SystemExit", "KeyboardInterrupt", "CancelledError"]
    async with sandboxes() as rig:
        beside = rig.call("shared_clean_up_when_cancelled", {"started": effects})
        for where in ("itself", "a task", "a thread"):
            for name in names:
                result = await rig.call(tool, {"name": name, "where": where})
                assert (failure(result).kind, result.retry) == (name, Retry.COUNTED)
            result = await rig.call(tool, {"name": "Unprintable", "where": where})
            assert result.retry is Retry.COUNTED
        assert not beside.done()
        assert not rig.ctx.counters["sandbox_worker_crashes"]


async def test_the_simulators_runner_fails_a_call_that_raises_generator_exit():
    async with sandboxes(make=lambda ctx: inline_sandboxes(ctx, app)) as rig:
        for where in ("itself", "a task"):
            run = step("throw", {"name": "GeneratorExit", "where": where})
            assert failure(await rig.start(run)).kind == "GeneratorExit"
