"""Agents in real worker processes. The core must not be able to tell."""

import asyncio
import gc
import itertools
import os
import signal
import subprocess
import sys
import time
from dataclasses import replace
from random import Random

import msgspec
import psutil
import pytest

from stoker.errors import BadRequest, StokerError
from stoker.host.execution import budget, crew, incidents, pool
from stoker.host.execution.changes import StateReplica
from stoker.host.execution.forker import WorkerSpec
from stoker.host.execution.interface import AgentParked, AgentTask, StartAgent
from stoker.host.execution.wire import WorkerKind
from stoker.protocol.outcomes import CANCEL_INDEX, Entry, Failure, OutcomeStatus
from stoker.protocol.transcript import Transcript
from stoker.workflow.calls import Blocking, CallKind, RunStart, Unconfirmed
from stoker.workflow.replay import watchdog
from tests.execution import agents
from tests.execution.rig import running
from tests.workflow.driver import given

SPEC = WorkerSpec((agents.__name__,))
ROWS = [[1]] * 200_000


def with_tenants_apart(*counts):
    return pytest.mark.parametrize("core", counts, indirect=True)


@pytest.fixture
async def core(request):
    gc.disable()  # As on a host.
    spec = replace(SPEC, tenants_apart=getattr(request, "param", SPEC.tenants_apart))
    try:
        async with running(agents.app, spec) as core:
            yield core
    finally:
        gc.enable()


@pytest.fixture
def all_heavy(core, monkeypatch):
    monkeypatch.setattr(core.executor.incidents, "is_heavy", lambda start: True)


def worker_of(core, task):
    return core.executor._runs[task].worker


@pytest.fixture
def short_limit(monkeypatch):
    monkeypatch.setenv("TEST_BLOCKING_S_MAX", "0.5")
    monkeypatch.setattr(watchdog, "BLOCKING_S_MAX", 0.5)


@pytest.fixture
def short_idle(monkeypatch):
    monkeypatch.setattr(pool, "IDLE_S", 0.25)


async def eventually(condition):
    while not condition():  # noqa: ASYNC110
        await asyncio.sleep(0.01)


async def result_of(core, name, **args):
    await core.play(task := core.start(name, **args))
    return core.result(task)


async def place_after(core, name, **args):
    await core.play(task := core.start(name, **args))
    return worker_of(core, task).place


@pytest.mark.parametrize("asleep", [False, True])
async def test_a_run_of_many_slow_steps_moves_and_repeats_no_call(core, asleep):
    journal = await core.play(task := core.start("thinker", step_s=0.008, steps=60, asleep=asleep))
    assert worker_of(core, task).place is WorkerKind.HEAVY
    assert [event.entry for event in core.of[task]] == [None, *journal]
    assert [call.index for event in core.of[task] for call in event.calls] == list(range(60))


@pytest.mark.parametrize("preempted", [True, False])
def test_steps_that_only_waited_for_a_core_move_nothing(monkeypatch, preempted):
    ticks, events, parks = itertools.count(), [], []
    monkeypatch.setattr(budget, "perf_counter", lambda: next(ticks) * 0.02)
    monkeypatch.setattr(budget, "_preemptions", lambda: next(ticks) * preempted)
    start = RunStart("s", "u", "a", "0", "thinker", b'{"step_s":0,"steps":60}', 0.0)
    order = StartAgent(AgentTask(start, "1"), [], False)
    run = budget.MeteredPlayback(order, agents.app, None, events.append, parks.append)
    run.advance()
    while not (parks or events[-1].ended):
        (call,) = events[-1].calls
        run.journal.append(Entry("0", call.index, call.fingerprint, OutcomeStatus.OK, b"0", 0.0))
        run.advance()
    run.close()
    assert [type(each.reason) for each in parks] == ([] if preempted else [budget.TooHeavy])


async def test_an_agent_is_not_taken_for_heavy_after_a_slow_import(tmp_path, monkeypatch):
    (tmp_path / "slow_module.py").write_text(f"import {agents.__name__} as a\na.burn(0.4)")
    monkeypatch.syspath_prepend(tmp_path)
    async with running(agents.app, SPEC) as core:
        assert await place_after(core, "importer", module="slow_module") is not WorkerKind.HEAVY
        assert (
            await place_after(core, "thinker", tenant="b", step_s=0, steps=2000)
            is WorkerKind.ORDINARY
        )


async def test_runs_that_only_seemed_heavy_do_not_wait_behind_heavy_ones(core, monkeypatch):
    monkeypatch.setattr(incidents, "AGENT_SUSPECT_S", 1e9)
    core.executor.incidents.add("a", "gated")
    assert {await place_after(core, "gated") for _ in range(4)} == {WorkerKind.DOUBTFUL}


async def test_a_table_that_is_filled_on_first_use_is_not_left_half_full(core):
    assert [await result_of(core, "filler") for _ in range(3)] == [100] * 3


async def test_a_fan_out_of_heavy_runs_starts_a_worker_only_for_a_crowd(core, all_heavy):
    tasks = [core.start("gated") for _ in range(crew.RUNS_A_HEAVY_WORKER + 1)]
    *first, last = (worker_of(core, task) for task in tasks)
    assert len({*first}) == 1 and last not in first


async def test_a_run_known_to_be_heavy_goes_straight_to_a_heavy_worker(core):
    await core.play(first := core.start("thinker", uid="u", step_s=0.008, steps=30))
    core.stop(first)
    again = core.start("thinker", uid="u", step_s=0.008, steps=30)
    assert worker_of(core, again).place is WorkerKind.HEAVY


@pytest.mark.parametrize("value", [ROWS, "x" * 3_000_000], ids=["many parts", "large"])
async def test_a_costly_value_is_decoded_in_a_worker_and_a_large_one_apart(core, value):
    for args, result in (({"rows": value}, ""), ({}, value)):
        task = core.start("reader", **args)
        core.answer(task, (await core.settled(task)).calls[0], result)
        await core.settled(task)
        assert core.result(task) == [len(args.get("rows", "")), len(result)]
        assert worker_of(core, task).pid != os.getpid()
        assert value is ROWS or worker_of(core, task).tenant == "a"


async def test_costly_arguments_and_messages_are_checked_in_a_worker(core, monkeypatch):
    monkeypatch.setattr(agents.app, "check_args", lambda *_: 1 / 0)
    monkeypatch.setattr(agents.app, "check_message", lambda *_: 1 / 0)
    good, bad = msgspec.json.encode(ROWS), msgspec.json.encode([*ROWS, ["x"]])
    await core.executor.check_args("a", "1", "reader", b'{"rows":%b}' % good)
    with pytest.raises(BadRequest, match="`rows` of reader does not fit"):
        await core.executor.check_args("a", "1", "reader", b'{"rows":%b}' % bad)
    call = (await core.settled(task := core.start("listener"))).calls[0]
    with pytest.raises(BadRequest, match="the message does not fit"):
        await core.executor.check_message(task, call.index, bad)
    await core.executor.check_message(task, call.index, good)
    core.answer(task, call, ROWS)
    await core.settled(task)
    assert core.result(task) == len(ROWS) and len(core.of[task]) == 2


@pytest.mark.parametrize(("text", "words"), [("slow", "in a worker"), ("endless", "took over")])
async def test_a_slow_validator_does_not_hold_the_loop(core, short_limit, text, words):
    value = msgspec.json.encode({"text": text})
    with pytest.raises(BadRequest, match=words):
        await core.executor.check_args("a", "1", "listener", b'{"first":%b}' % value)
    call = (await core.settled(task := core.start("listener"))).calls[0]
    with pytest.raises(BadRequest, match=words):
        await core.executor.check_message(task, call.index, value)


async def test_what_the_loop_reports_reaches_the_core(core):
    task = core.start("forgetful", rules=3)
    calls = {call.index: call for call in (await core.settled(task)).calls}
    core.answer(task, calls[1], Failure("Broken", "no"), OutcomeStatus.FAILED)
    core.answer(task, calls[0], "a message")
    await core.settled(task)
    assert [(each.unhandled, each.plain, each.unread) for each in core.of[task]] == [
        (None, True, 0),
        ([Failure("Broken", "echo failed: no")], False, 0),
        (None, False, 1),
    ]
    core.feed(task, Entry("0", CANCEL_INDEX, 0, OutcomeStatus.CANCELLED, b"", 1001.0))
    core.answer(task, calls[2], 1)
    assert isinstance((await core.settled(task)).reason, Unconfirmed)


def look(call):
    """What the core reads when it sends a step."""
    chat, item = call.chat, call.object
    if chat is not None:
        assert chat.transcript.digests == Transcript(chat.transcript.messages).digests
        assert chat.home_count <= len(chat.transcript)
        return chat.number, chat.transcript.digests[:], chat.home
    return item.number, item.init_args, item.state, item.state_version, item.fence


async def converse(core, seed, name, move_at=None, kill_at=None):
    """Answers in a seeded order, as a core does, and returns all that it saw."""
    rng, seen, unsettled, holders, replies, homes = Random(seed), [], {}, {}, {}, {}
    task = core.start(name, seed=seed)

    def on_event(event):
        if event.entry and (reply := replies.pop(event.entry.index, None)):
            chat, count, digest = reply
            if chat.transcript.starts_with(count, digest):
                chat.home_count = min(count + 1, len(chat.transcript))
                homes[chat] = chat.transcript.digests[:]
            chat.home = f"m{event.entry.index}"
        for call in event.calls:
            holder = call.chat or call.object
            assert holders.setdefault((call.kind, holder.number), holder) is holder
            if call.chat is not None and call.chat.home_count:  # Its home does hold that much.
                held = call.chat.transcript.digests[call.chat.home_count]
                assert held == homes[call.chat][call.chat.home_count]
            unsettled[call.index] = call, look(call)
            seen.append((call.index, call.fingerprint, call.args, look(call)))
            if name == "plain_talker" and call.chat:  # Only a replay for its messages may lower it.
                seen[-1] += (call.chat.home_count,)
        seen.append((list(event.cancels), event.ended))

    core.then = on_event
    while (await core.settled(task)).ended is None:
        gc.collect(0)
        assert all(look(call) == before for call, before in unsettled.values())
        call, _ = unsettled.pop(rng.choice(list(unsettled)))
        if len(seen) >= (move_at or 1e9):
            core.executor._runs[task]._move(WorkerKind.HEAVY)
            move_at = None
        elif len(seen) >= (kill_at or 1e9):
            os.kill(worker_of(core, task).pid, signal.SIGKILL)
            kill_at = None
        if rng.random() < 0.15:
            core.answer(task, call, Failure("Broken", "no"), OutcomeStatus.FAILED)
        elif call.kind is CallKind.MODEL:
            transcript = call.chat.transcript
            replies[call.index] = call.chat, len(transcript), transcript.digests[-1]
            core.answer(task, call, {"role": "assistant", "content": f"reply {call.index}"})
        else:
            call.object.fence = call.index
            core.answer(task, call, 1, state=b"%d" % call.index, state_version=f"v{call.index}")
    core.stop(task)
    return seen


@pytest.mark.parametrize("name", ["talker", "plain_talker"])
async def test_chats_and_objects_are_the_same_wherever_a_run_moves(core, name):
    for seed in range(16):
        async with running(agents.app) as plain:
            expected = await converse(plain, seed, name)
        kill_at = len(expected) * 3 // 4 if seed % 4 == 0 else None
        assert await converse(core, seed, name, 1 + seed * 4, kill_at) == expected, seed
    assert core.counters["agents_moved"] >= 16 and core.counters["agent_workers_lost"] >= 4


async def fork_twice(core, seed, move_at=None):
    """The text of every chat that a run and its successor have sent or passed on."""
    rng, seen, args, chats = Random(seed), [], {"seed": seed}, ()

    def text(chat):
        transcript = chat.transcript
        assert transcript.digests == Transcript(transcript.messages).digests
        return transcript.digests[-1], [*(transcript.prompts or ())]

    def on_event(event):
        for call in event.calls:
            unsettled.append(call)
            passed = [text(each.state) for each in call.chats]
            seen.append((call.fingerprint, call.chat and text(call.chat), passed))

    for _ in range(2):
        core.then, unsettled = on_event, []
        task = core.start("forker", uid="u", chats=chats, **args)
        while (ended := (await core.settled(task)).ended) is None:
            if move_at and len(seen) % move_at == 0:
                core.executor._runs[task]._move(WorkerKind.HEAVY)
            call = unsettled.pop(rng.randrange(len(unsettled)))
            if rng.random() < 0.15:
                core.answer(task, call, Failure("Broken", "no"), OutcomeStatus.FAILED)
            elif call.chats:
                continues = call.chats[0].key, rng.randint(1, len(call.chats[0].state.transcript))
                added = {"messages": ['{"role":"user","content":"added"}'], "continues": continues}
                core.answer(task, call, {"pool": "m", "limits": [0, None], "options": {}} | added)
            else:
                core.answer(task, call, call.chat and {"role": "assistant", "content": "reply"})
        seen.append([text(each.state) for each in ended.chats])
        args, chats = msgspec.json.decode(ended.value), given(ended.chats)
        core.stop(task)
    return seen


@pytest.mark.parametrize("keeps_text", [False, True])
async def test_a_host_makes_copies_and_passed_chats_from_what_it_has(core, keeps_text):
    core.executor.pool.chat_readers.update(["forker"] * keeps_text)
    for seed in range(12):
        async with running(agents.app) as plain:
            expected = await fork_twice(plain, seed)
        assert await fork_twice(core, seed, seed % 3 * 5) == expected, seed
    assert ("forker" in core.executor.pool.chat_readers) == keeps_text


async def test_a_chat_that_children_return_is_sent_to_the_host_once(core, monkeypatch):
    sent, calls, change_chat = [], [], StateReplica.change_chat

    def counting(replica, change, entry):
        sent.extend(change.messages)
        return change_chat(replica, change, entry)

    monkeypatch.setattr(StateReplica, "change_chat", counting)
    core.then = lambda event: calls.extend(event.calls)
    task = core.start("relay", rounds=50)
    while (await core.settled(task)).ended is None:
        (chat,) = calls[-1].chats
        assert len(chat.state.transcript) == len(calls)
        added = {"messages": ['{"role":"user","content":"a"}'], "continues": (chat.key, len(calls))}
        core.answer(task, calls[-1], {"pool": "m", "limits": [0, None], "options": {}} | added)
    assert len(calls) == 50 and len(sent) <= 3 * 50


async def test_an_agent_whose_replay_is_slow_is_named(core):
    journal = await core.play(core.start("thinker", step_s=0.0, steps=4))
    await core.settled(core.start("thinker", journal, step_s=0.0, steps=4))
    assert not core.executor.warnings()
    await core.settled(core.start("thinker", journal, step_s=0.6, steps=4))
    while not core.executor.warnings():  # noqa: ASYNC110
        await asyncio.sleep(0.01)
    assert core.executor.warnings()[0].startswith("The agent thinker takes")


async def test_a_worker_that_dies_inside_a_fan_out_repeats_and_loses_no_call(core):
    def kill_once(event):
        if len(core.events) == 3:
            os.kill(worker_of(core, task).pid, signal.SIGKILL)

    core.then = kill_once
    await core.play(task := core.start("fan", count=9999))
    assert [call.index for event in core.of[task] for call in event.calls] == list(range(9999))
    assert core.result(task) == sum(range(9999)) and core.counters["agent_workers_lost"] == 1


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
async def test_a_dead_or_frozen_worker_costs_only_a_replay(
    core, all_heavy, tmp_path, monkeypatch, number
):
    gate = tmp_path / "gate"
    playing = asyncio.create_task(core.play(task := core.start("held", gate=str(gate))))
    await eventually(gate.with_suffix(".reached").exists)
    with monkeypatch.context() as patch:
        patch.setattr(watchdog, "BLOCKING_S_MAX", 0.5)
        os.kill(worker_of(core, task).pid, number)
        await eventually(lambda: core.counters["agent_workers_lost"])
    gate.touch()
    await playing
    assert core.result(task) == [False, False] and len(core.of[task]) == 3


async def test_a_worker_that_wakes_just_before_it_would_be_killed_is_not_taken_for_stuck(
    core, all_heavy, tmp_path
):
    gate = tmp_path / "gate"
    playing = asyncio.create_task(core.play(task := core.start("held", gate=str(gate))))
    await eventually(gate.with_suffix(".reached").exists)
    worker = worker_of(core, task)
    process = psutil.Process(worker.pid)
    process.suspend()
    await eventually(lambda: process.status() == psutil.STATUS_STOPPED)
    while worker.held_s < 2 * watchdog.BLOCKING_S_MAX - 0.05:
        worker.look()
    process.resume()
    for _ in range(20):
        worker.look()
        time.sleep(0.01)  # noqa: ASYNC251
    gate.touch()
    await playing
    assert core.result(task) == [False, False]


@pytest.mark.parametrize("how", [*agents.BLOCKERS, *agents.WRECKERS])
async def test_an_agent_that_blocks_for_good_or_kills_workers_parks_alone(
    short_limit, core, all_heavy, monkeypatch, how
):
    monkeypatch.setitem(crew.WORKERS_A_TENANT, WorkerKind.HEAVY, 1)
    neighbour = core.start("fan", count=2)
    await core.settled(neighbour)
    task = core.start("blocker", how=how)
    core.answer(task, (await core.settled(task)).calls[0])
    assert isinstance((await core.settled(task)).reason, Blocking)
    await core.play(neighbour)
    assert core.result(neighbour) == 1


@with_tenants_apart(0)
async def test_one_long_call_into_c_does_not_delay_another_tenants_heavy_agents(
    core, all_heavy, monkeypatch
):
    monkeypatch.setattr(watchdog, "BLOCKING_S_MAX", 1e9)
    monkeypatch.setitem(crew.WORKERS_A_TENANT, WorkerKind.HEAVY, 1)
    stuck = core.start("blocker", how="ignore_signals")
    core.answer(stuck, (await core.settled(stuck)).calls[0])
    await eventually(lambda: worker_of(core, stuck).stalled)
    assert await result_of(core, "fan", tenant="b", count=3) == 3
    assert len(core.of[stuck]) == 1


@with_tenants_apart(0)
async def test_tenants_share_workers_beyond_the_limit(core, all_heavy, monkeypatch):
    await eventually(lambda: core.executor.ready)
    monkeypatch.setattr(crew, "WORKERS_MAX", 3)
    tasks = []
    for tenant in "abcd":
        tasks.append(core.start("fan", tenant=tenant, count=3))
        await core.settled(tasks[-1])
    for task in tasks:
        await core.play(task)
        assert core.result(task) == 3
    assert core.counters["agent_workers_started"] == 3


@with_tenants_apart(0)
async def test_a_used_idle_worker_never_passes_to_another_tenant(core, all_heavy, monkeypatch):
    await eventually(lambda: core.executor.ready)
    monkeypatch.setattr(crew, "WORKERS_MAX", 3)
    pids = set()
    for tenant in "abcd":
        await core.settled(task := core.start("fan", tenant=tenant, count=3))
        pids.add(worker_of(core, task).pid)
        await core.play(task)
        core.stop(task)
    assert len(pids) == 4
    await eventually(lambda: sum(map(psutil.pid_exists, pids)) == 2)


async def test_a_run_that_replays_differently_in_its_next_worker_parks(core, tmp_path):
    task = core.start("fickle", mark=str(mark := tmp_path / "mark"))
    call = (await core.settled(task)).calls[0]
    mark.touch()
    os.kill(worker_of(core, task).pid, signal.SIGKILL)
    core.answer(task, call)
    assert "strayed" in str((await core.settled(task)).reason)


@pytest.mark.parametrize(
    ("source", "words"),
    [("import stoker\napp = stoker.App('heavy', '2')", "could not load version '1'"),
     ("raise SystemExit", "no worker process would start")],
)  # fmt: skip
async def test_a_run_parks_if_workers_cannot_load_its_code(tmp_path, source, words):
    (path := tmp_path / "changed.py").write_text(source)
    async with running(agents.app, WorkerSpec((str(path),))) as core:
        event = await core.settled(core.start("fan", count=1))
    assert isinstance(event, AgentParked) and type(event.reason) is not Blocking
    assert words in str(event.reason)


async def test_workers_run_the_hosts_code_after_its_files_are_replaced(tmp_path):
    (path := tmp_path / "deployed.py").write_text(f"from {agents.__name__} import app")
    async with running(agents.app, WorkerSpec((str(path),))) as core:
        await eventually(lambda: core.executor.ready)
        path.write_text("half a file (")
        assert await result_of(core, "fan", count=3) == 3


@pytest.mark.parametrize("edit", ["app.version = '2'", "half a file (", "raise SystemExit", None])
async def test_a_new_forker_loads_the_code_that_the_host_started_with(tmp_path, edit):
    (path := tmp_path / "deployed.py").write_text(source := f"from {agents.__name__} import app")
    async with running(agents.app, WorkerSpec((str(path),))) as core:
        await core.settled(task := core.start("fan", count=3))
        path.write_text(f"{source}\n{edit}") if edit else path.unlink()
        psutil.Process(worker_of(core, task).pid).parent().kill()
        await eventually(lambda: core.counters["agent_workers_lost"])
        await core.play(task)
        assert core.result(task) == 3


async def test_a_host_ends_if_its_code_can_no_longer_be_loaded(tmp_path):
    (needed := tmp_path / "needed").touch()
    source = f"import os\nfrom {agents.__name__} import app\nos.stat({str(needed)!r})"
    (path := tmp_path / "deployed.py").write_text(source)
    with pytest.raises(ExceptionGroup) as caught:
        async with running(agents.app, WorkerSpec((str(path),))) as core:
            await core.settled(task := core.start("gated"))
            needed.unlink()
            psutil.Process(worker_of(core, task).pid).parent().kill()
            await eventually(lambda: core.counters["agent_workers_lost"])
            await core.play(task)
    assert caught.group_contains(StokerError, match="could not load the app")


async def test_and_if_its_environment_has_been_deleted(tmp_path, monkeypatch):
    with pytest.raises(ExceptionGroup) as caught:
        async with running(agents.app, WorkerSpec((agents.__name__,))) as core:
            await core.settled(task := core.start("gated"))
            monkeypatch.setattr("sys.executable", str(tmp_path / "python"))
            psutil.Process(worker_of(core, task).pid).parent().kill()
            await eventually(lambda: core.counters["agent_workers_lost"])
            await core.play(task)
    assert caught.group_contains(StokerError, match="python has been deleted")


async def test_losing_the_process_that_forks_workers_costs_only_a_replay(core):
    await core.settled(task := core.start("fan", count=3))
    psutil.Process(worker_of(core, task).pid).parent().kill()
    await core.play(task)
    assert core.result(task) == 3 == await result_of(core, "fan", tenant="b", count=3)


async def test_a_heavy_worker_has_a_lower_priority_and_ends_when_idle(short_idle, core, all_heavy):
    await core.play(task := core.start("fan", count=1))
    process = psutil.Process(worker_of(core, task).pid)
    assert process.nice() > psutil.Process().nice() or process.nice() == 19
    core.stop(task)
    await eventually(lambda: not process.is_running())
    assert not core.counters["agent_workers_lost"]
    assert await result_of(core, "fan", count=3) == 3


HOST = """
import asyncio
from tests.execution import agents, rig, test_workers
async def main():
    async with rig.running(agents.app, test_workers.SPEC) as core:
        await core.settled(core.start("fan", count=1))
        task = core.start("blocker", how="ignore_signals")
        core.answer(task, (await core.settled(task)).calls[0])
        await test_workers.eventually(lambda: core.executor.pool.workers[0].stalled)
        print(core.executor.pool.workers[0].pid, flush=True)
        await asyncio.Event().wait()
asyncio.run(main())
"""


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux signals a parent's death")
def test_a_stuck_worker_dies_with_its_host():
    with subprocess.Popen([sys.executable, "-c", HOST], stdout=subprocess.PIPE) as host:
        try:
            assert psutil.pid_exists(int(host.stdout.readline()))
        finally:
            host.kill()
        assert host.stdout.read() == b""  # The worker holds this pipe for as long as it lives.


async def test_work_on_values_does_not_count_as_an_agents_own(short_limit, core):
    assert await result_of(core, "writer", seconds=5 * watchdog.BLOCKING_S_MAX) is True


async def test_a_worker_lists_the_calls_that_an_agent_is_waiting_for(core):
    task = core.start("distracted")
    calls = (await core.settled(task)).calls
    awaited = [call.index for call in calls if call.kind is not CallKind.TOOL]
    said = await core.executor.awaited_calls(task)
    assert [*said.calls] == awaited and len(calls) > len(awaited) == 1


async def test_asking_what_an_agent_awaits_just_after_its_end_crashes_no_worker(core, monkeypatch):
    """Its host has yet to read of the end, and so to stop the run."""
    monkeypatch.setattr(core.executor, "stop", lambda order: None)
    await core.play(task := core.start("gossip"))
    assert not (await core.executor.awaited_calls(task)).calls
    assert not core.executor.pool.counters["agent_workers_lost"]
