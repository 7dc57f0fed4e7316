"""Agents run in workers, where they can harm neither their host nor each other."""

import msgspec
import psutil
import pytest

from stoker.cluster.configuration.configfile import parse_config
from stoker.errors import BadRequest, ConfigError
from stoker.host.execution import crew, incidents
from stoker.host.execution.forker import WorkerSpec
from stoker.host.execution.wire import WorkerKind
from stoker.workflow.calls import Blocking
from tests.execution import agents
from tests.execution.rig import running
from tests.execution.test_workers import (  # noqa: F401
    converse,
    core,
    eventually,
    result_of,
    short_limit,
    with_tenants_apart,
    worker_of,
)

# ruff: noqa: F811


@pytest.mark.parametrize("how", ["crash", "stick"])
async def test_an_agent_that_would_end_its_host_parks_alone(short_limit, core, how):
    others = [core.start("thinker", tenant=tenant, step_s=0, steps=5) for tenant in "ab"]
    for task in others:
        await core.settled(task)
    poison = core.start("poison", how=how)
    assert isinstance((await core.settled(poison)).reason, Blocking)
    for task in others:
        await core.play(task)
        assert [call.index for event in core.of[task] for call in event.calls] == [0, 1, 2, 3, 4]


@with_tenants_apart(0, 2)
async def test_runs_leave_a_stalled_worker_and_its_long_step_goes_on(core, tmp_path):
    slow = core.start("gated", gate=str(gate := tmp_path / "gate"))
    others = [core.start("gated", tenant=tenant) for tenant in "ab"]
    for task in (slow, *others):
        await core.settled(task)
    stalled = worker_of(core, slow)
    core.answer(slow, core.of[slow][0].calls[0])
    await eventually(lambda: stalled.stalled)
    for task in others:
        await core.play(task)
    await core.executor.check_args("b", "1", "gated", b"{}")
    assert len({stalled.pid, *map(core.result, others)}) == 3
    assert [worker_of(core, task).place for task in others] == [
        WorkerKind.DOUBTFUL,
        WorkerKind.ORDINARY,
    ]
    process, cores = psutil.Process(stalled.pid), psutil.Process().cpu_affinity()
    await eventually(lambda: len(process.cpu_affinity()) < max(len(cores), 2))
    gate.touch()
    assert (await core.settled(slow)).calls[0].index == 1
    assert worker_of(core, slow) is stalled and not core.counters["agent_workers_lost"]
    await eventually(lambda: process.cpu_affinity() == cores)


@with_tenants_apart(0)
async def test_long_runs_of_a_lost_worker_go_on_in_several(core, monkeypatch):
    monkeypatch.setattr(crew, "RESCUE_WORKERS", 3)
    journal = await core.play(core.start("thinker", step_s=0, steps=40))
    tasks = [core.start("thinker", journal[:30], step_s=0, steps=40) for _ in range(30)]
    for task in tasks:
        await core.settled(task)
    await core.settled(core.start("poison", tenant="b", how="crash"))
    for task in tasks:
        for entry in journal[30:]:
            core.feed(task, entry)
    assert all([(await core.settled(task)).ended for task in tasks])
    assert all([event.entry for event in core.of[task]] == [None, *journal] for task in tasks)
    assert len({worker_of(core, task) for task in tasks}) > 1


async def test_a_module_imported_inside_an_agent_is_the_same_in_every_worker(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (path := tmp_path / "late_helper.py").write_text("EDITION = 1")
    async with running(agents.app, WorkerSpec((agents.__name__,))) as core:
        for lose in (lambda worker: worker, lambda worker: worker.parent(), lambda worker: worker):
            await core.settled(task := core.start("edition", module="late_helper"))
            assert core.result(task) == 1
            path.write_text("EDITION = 22")
            lose(psutil.Process((worker := worker_of(core, task)).pid)).kill()
            await eventually(lambda worker=worker: worker not in core.executor.pool.workers)


async def test_a_validator_that_ends_its_worker_gets_its_value_refused(core):
    value = msgspec.json.encode({"text": "fatal"})
    with pytest.raises(BadRequest, match="crashed"):
        await core.executor.check_args("a", "1", "listener", b'{"first":%b}' % value)
    call = (await core.settled(task := core.start("listener"))).calls[0]
    with pytest.raises(BadRequest, match="crashed"):
        await core.executor.check_message(task, call.index, value)
    core.answer(task, call, [[1]])
    await core.settled(task)
    assert core.result(task) == 1


async def test_a_long_journal_is_replayed_before_a_message_is_checked(core):
    journal = await core.play(core.start("late_listener", steps=1000))
    task = core.start("late_listener", journal[:-1], steps=1000)
    with pytest.raises(BadRequest, match="does not fit"):
        await core.executor.check_message(task, 1000, b'"text"')


async def test_runs_leave_a_worker_that_is_frozen_between_steps(core):
    await core.settled(task := core.start("gated"))
    frozen = worker_of(core, task)
    await eventually(lambda: not frozen.busy)
    psutil.Process(frozen.pid).suspend()
    await core.play(task)
    assert core.result(task) != frozen.pid and not core.executor.incidents.suspects


async def answer_once(core, name, **args):
    task = core.start(name, **args)
    core.answer(task, (await core.settled(task)).calls[0], {"content": "third"})
    for call in (await core.settled(task)).calls:
        core.answer(task, call)
    await core.settled(task)
    return core.result(task)


async def test_a_worker_keeps_no_message_that_its_host_has(core):
    assert await answer_once(core, "hoarder") == 0


@pytest.mark.parametrize("swallow", [False, True])
async def test_an_agent_that_reads_its_chat_gets_it_whole_and_is_replayed_once(core, swallow):
    for _ in range(3):
        assert await answer_once(core, "historian", swallow=swallow) == ["first", "second", "third"]
    assert core.counters["agents_moved"] == 1


def test_a_tenant_is_kept_apart_for_longer_after_a_severe_incident():
    now = [0.0]
    record = incidents.Incidents(lambda: now[0])
    record.add("a", "agent")
    record.add("b", "agent", incidents.SEVERE_S)

    def suspects(at_s):
        now[0] = at_s
        record.expire()
        return list(record.suspects)

    assert suspects(1) == ["a", "b"] and record.is_suspect("a", "agent")
    assert suspects(incidents.TENANT_SUSPECT_S) == ["b"] and not record.is_suspect("b", "agent")
    assert suspects(incidents.SEVERE_SUSPECT_S) == []


def test_a_file_that_asks_for_agents_in_the_host_s_process_is_refused_with_the_fix(tmp_path):
    (path := tmp_path / "cluster.toml").write_text('app = "app.py"\ntrust_agents = true')
    with pytest.raises(ConfigError, match=r"cluster\.toml: unknown key `trust_agents`"):
        parse_config(path)
