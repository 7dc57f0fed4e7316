"""Agents start in workers, where they cannot harm their host, and earn their way to its loop."""

import os

import msgspec
import psutil
import pytest

from stoker.errors import BadRequest
from stoker.host.execution import executor, pool, trust
from stoker.host.execution.interface import AgentTask
from stoker.host.execution.wire import Place
from stoker.workflow.calls import Blocking, Start
from tests.execution import agents
from tests.execution.rig import running
from tests.execution.test_workers import (  # noqa: F401
    converse,
    eventually,
    result_of,
    short_limit,
    trust_all,
    wary,
    worker_of,
)

# ruff: noqa: F811


@pytest.mark.parametrize("how", ["crash", "stick"])
@pytest.mark.parametrize("recovered", [False, True])
async def test_an_agent_that_would_end_its_host_parks_alone(
    short_limit, wary, monkeypatch, how, recovered
):
    """After a takeover, even a host that trusts the agent tries it in a worker."""
    others = [wary.start("thinker", tenant=tenant, step_s=0, steps=5) for tenant in "ab"]
    for task in others:
        await wary.settled(task)
    if recovered:
        trust_all(wary, monkeypatch)
    poison = wary.start("poison", recovered=recovered, how=how)
    assert isinstance((await wary.settled(poison)).reason, Blocking)
    for task in others:
        await wary.play(task)
        assert [call.index for event in wary.of[task] for call in event.calls] == [0, 1, 2, 3, 4]


async def test_runs_leave_a_stalled_worker_and_its_long_step_goes_on(wary, tmp_path):
    slow = wary.start("gated", gate=str(gate := tmp_path / "gate"))
    others = [wary.start("gated", tenant=tenant) for tenant in "ab"]
    for task in (slow, *others):
        await wary.settled(task)
    stalled = worker_of(wary, slow)
    wary.answer(slow, wary.of[slow][0].calls[0])
    await eventually(lambda: stalled.stalled)
    for task in others:
        await wary.play(task)
    await wary.executor.check_args("b", "1", "gated", b"{}")
    assert len({stalled.pid, *map(wary.result, others)}) == 3
    assert [worker_of(wary, task).place for task in others] == [Place.DOUBTFUL, Place.ORDINARY]
    process, cores = psutil.Process(stalled.pid), psutil.Process().cpu_affinity()
    await eventually(lambda: len(process.cpu_affinity()) < max(len(cores), 2))
    gate.touch()
    assert (await wary.settled(slow)).calls[0].index == 1
    assert worker_of(wary, slow) is stalled and not wary.counters["agent_workers_lost"]
    await eventually(lambda: process.cpu_affinity() == cores)


async def test_long_runs_of_a_lost_worker_go_on_in_several(wary, monkeypatch):
    monkeypatch.setattr(pool, "RESCUE_WORKERS", 3)
    journal = await wary.play(wary.start("thinker", step_s=0, steps=40))
    tasks = [wary.start("thinker", journal[:30], step_s=0, steps=40) for _ in range(30)]
    for task in tasks:
        await wary.settled(task)
    await wary.settled(wary.start("poison", tenant="b", how="crash"))
    for task in tasks:
        for entry in journal[30:]:
            wary.feed(task, entry)
    assert all([(await wary.settled(task)).ended for task in tasks])
    assert all([event.entry for event in wary.of[task]] == [None, *journal] for task in tasks)
    assert len({worker_of(wary, task) for task in tasks}) > 1


async def test_a_module_imported_inside_an_agent_is_the_same_in_every_worker(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (path := tmp_path / "late_helper.py").write_text("EDITION = 1")
    async with running(agents.app, executor.WorkerSpec((agents.__name__,))) as core:
        for lose in (lambda worker: worker, lambda worker: worker.parent(), lambda worker: worker):
            await core.settled(task := core.start("edition", module="late_helper"))
            assert core.result(task) == 1
            path.write_text("EDITION = 22")
            lose(psutil.Process((worker := worker_of(core, task)).pid)).kill()
            await eventually(lambda worker=worker: worker not in core.executor.pool.workers)


async def test_a_validator_that_ends_its_worker_gets_its_value_refused(wary):
    value = msgspec.json.encode({"text": "fatal"})
    with pytest.raises(BadRequest, match="crashed"):
        await wary.executor.check_args("a", "1", "listener", b'{"first":%b}' % value)
    call = (await wary.settled(task := wary.start("listener"))).calls[0]
    with pytest.raises(BadRequest, match="crashed"):
        await wary.executor.check_message(task, call.index, value)
    wary.answer(task, call, [[1]])
    await wary.settled(task)
    assert wary.result(task) == 1


async def test_a_long_journal_is_replayed_before_a_message_is_checked(wary):
    journal = await wary.play(wary.start("late_listener", steps=1000))
    task = wary.start("late_listener", journal[:-1], steps=1000)
    with pytest.raises(BadRequest, match="does not fit"):
        await wary.executor.check_message(task, 1000, b'"text"')


@pytest.mark.parametrize("name", ["talker", "plain_talker"])
async def test_chats_and_objects_are_the_same_in_a_worker_and_after_leaving_it(
    wary, monkeypatch, name
):
    monkeypatch.setattr(executor, "LOOP_STEP_S", 60)
    monkeypatch.setattr(executor, "RETURN_SHARE", 1e9)
    allowed = []
    monkeypatch.setattr(wary.executor.trust, "allows_loop", lambda *_: bool(allowed))
    for seed in range(12):
        async with running(agents.app) as plain:
            expected = await converse(plain, seed, name=name)

        def allow(seen, seed=seed):
            allowed[:] = [True] * (seed % 3 > 0 and seen > seed * 6)

        allowed.clear()
        kill_at = len(expected) // 2 if seed % 3 == 0 else None
        assert await converse(wary, seed, None, kill_at, name, allow) == expected, seed
    assert wary.counters["agents_trusted"] >= 4 and wary.counters["agent_workers_lost"] == 4


async def test_a_run_that_replays_differently_on_the_loop_stays_in_its_worker(wary, monkeypatch):
    calls = (await wary.settled(task := wary.start("fickle"))).calls
    trust_all(wary, monkeypatch)
    for call in reversed(calls):
        wary.answer(task, call)
        await wary.settled(task)
    assert wary.of[task][-1].ended and not wary.counters["agents_trusted"]


async def test_runs_leave_a_worker_that_is_frozen_between_steps(wary):
    await wary.settled(task := wary.start("gated"))
    frozen = worker_of(wary, task)
    await eventually(lambda: not frozen.busy)
    psutil.Process(frozen.pid).suspend()
    await wary.play(task)
    assert wary.result(task) != frozen.pid and not wary.executor.trust.suspects


async def answer_once(core, name, **args):
    task = core.start(name, **args)
    core.answer(task, (await core.settled(task)).calls[0], {"content": "third"})
    for call in (await core.settled(task)).calls:
        core.answer(task, call)
    await core.settled(task)
    return core.result(task)


async def test_a_worker_keeps_no_message_that_its_host_has(wary):
    assert await answer_once(wary, "hoarder") == 0


@pytest.mark.parametrize("swallow", [False, True])
async def test_an_agent_that_reads_its_chat_gets_it_whole_and_is_replayed_once(wary, swallow):
    for _ in range(3):
        assert await answer_once(wary, "historian", swallow=swallow) == ["first", "second", "third"]
    assert wary.counters["agents_moved"] == 1


async def test_a_busy_host_comes_to_trust_a_quiet_agent_but_not_with_a_new_tenant(
    wary, monkeypatch
):
    monkeypatch.setattr(trust, "BUSY_STEPS_A_S", 0)
    monkeypatch.setattr(wary.executor.trust, "add_incident", lambda *_: None)  # A busy machine's.
    wary.executor.trust.tick()
    assert await result_of(wary, "thinker", step_s=0, steps=2000) is False
    on_loop = [await result_of(wary, "thinker", step_s=0, steps=50) for _ in range(20)]
    assert on_loop == [False] * 19 + [True]
    assert await result_of(wary, "thinker", tenant="new", step_s=0, steps=3) is False
    assert await result_of(wary, "gated") != os.getpid()


async def test_by_default_a_host_trusts_no_agent(monkeypatch):
    async with running(agents.app, executor.WorkerSpec((agents.__name__,))) as core:
        trust_all(core, monkeypatch)
        assert await result_of(core, "gated") != os.getpid()


def test_trust_needs_a_busy_host_and_ends_with_an_incident():
    now = [0.0]
    record = trust.Trust(lambda: now[0], enabled=True)

    def earn(tenant):
        for _ in range(trust.AGENT_STEPS_MIN):
            record.add_step(AgentTask(Start("s", "u", tenant, "0", "agent", b"{}", 0), "1"))

    def allowed(at_s, steps=trust.BUSY_STEPS_A_S):
        now[0], record.steps = at_s, steps
        record.tick()
        return [tenant for tenant in "ab" if record.allows_loop(tenant, "1", "agent")]

    earn("a")
    earn("b")
    assert allowed(1, steps=trust.BUSY_STEPS_A_S - 1) == []
    assert allowed(2) == ["a", "b"] and not record.allows_loop("a", "2", "agent")
    assert allowed(3 + trust.BUSY_S, steps=0) == []
    record.add_incident("a", "agent")
    assert allowed(100) == ["b"]
    assert allowed(200) == ["a", "b"]
    record.add_incident("a", "agent", trust.SEVERE_S)
    assert allowed(201) == []
    earn("b")
    assert allowed(300) == ["b"]
    assert allowed(201 + trust.SEVERE_SUSPECT_S) == ["a", "b"]
