"""A standby's run, whose journal is open until a takeover ends it. The core must not be able to
tell it from a replay that began then."""

# ruff: noqa: F811

import os
import signal
from random import Random

import pytest
from msgspec.structs import replace

from stoker.host.execution.interface import NO_END, ExtendAgent
from stoker.protocol.outcomes import OutcomeStatus
from stoker.workflow.calls import OutcomeChanged, Trial
from stoker.workflow.decisions import add_decision
from tests.execution.test_workers import converse, core, look, worker_of  # noqa: F401


def as_stored(events):
    decided = {}
    for event in events:
        if event.decided:
            add_decision(decided, *event.decided)
    start = events[0].task.start._replace(decided=(*decided.items(),))
    return start, [event.entry for event in events if event.entry]


async def record(core, name, **args):
    await core.play(task := core.start(name, **args))
    core.stop(task)
    return as_stored(core.of[task])


def begin_open(core, start, journal):
    trial = start.trial and start.trial._replace(entries=NO_END)
    return core.begin(start._replace(trial=trial), journal, is_open=True)


def take_over(core, task, start, journal, known):
    task.start = start
    core._due[task] += 1
    core.executor.extend(ExtendAgent(task, len(journal)))
    for entry in journal[known:]:
        core.feed(task, entry)


async def replay(core, start, journal, count, known=None):
    """What the core sees of a replay of `count` entries, and of the rest as they come."""
    seen = []

    def on_event(event):
        calls = [(call.index, call.fingerprint, look(call)) for call in event.calls]
        if event.entry or not seen:
            seen.append((event.entry, calls, [*event.cancels], event.ended, event.unhandled))

    core.then = on_event
    if known is None:
        task = core.begin(start, journal[:count])
    else:
        await core.settled(task := begin_open(core, start, journal[:known]))
        take_over(core, task, start, journal[:count], known)
    await core.settled(task)
    for entry in journal[count:]:
        core.feed(task, entry)
    await core.settled(task)
    core.stop(task)
    core.then = lambda _: None
    return seen


@pytest.mark.parametrize("seed", range(6))
async def test_chats_objects_and_calls_are_those_of_a_replay_from_the_start(core, seed):
    await converse(core, seed, "talker")
    start, journal = as_stored(core.events)
    count = Random(seed).randint(len(journal) // 2, len(journal))
    core.then = lambda _: None
    expected = await replay(core, start, journal, count)
    for known in 1, count // 2, count:
        assert await replay(core, start, journal, count, known) == expected
    assert not core.executor._runs


async def test_the_steps_that_it_has_had_do_not_run_again(core, tmp_path):
    """Its first step would now make another call."""
    start, journal = await record(core, "fickle", mark=str(mark := tmp_path / "mark"))
    await core.settled(task := begin_open(core, start, []))
    mark.touch()
    take_over(core, task, start, journal, 0)
    await core.settled(task)
    assert [event.entry for event in core.of[task]] == [None, None, *journal]


@pytest.mark.parametrize("is_settled", [False, True])
@pytest.mark.parametrize("known", [2, 3])
async def test_new_code_is_judged_at_the_real_end_and_not_before(core, known, is_settled):
    start, journal = await record(core, "thinker", step_s=0, steps=3)
    failure = b'{"kind":"Broken","message":"no"}'
    journal[-1] = replace(journal[-1], status=OutcomeStatus.FAILED, value=failure)
    start = start._replace(trial=Trial(True, False, 3), decided=((3, b""),))
    task = begin_open(core, start, journal[:known])
    if is_settled:
        assert not hasattr(await core.settled(task), "reason")
    take_over(core, task, start, journal, known)
    assert isinstance((await core.settled(task)).reason, OutcomeChanged)
    assert len(core.of[task]) <= 2 + len(journal)  # The core has not had all that it waits for.


@pytest.mark.parametrize("events", [0, 101, 102, 150])
async def test_no_call_is_lost_or_repeated_if_the_worker_dies_meanwhile(core, events):
    start, journal = await record(core, "thinker", step_s=0, steps=200)
    await core.settled(task := begin_open(core, start, journal[:100]))
    pid = worker_of(core, task).pid

    def kill_in_time(_):
        if len(core.of[task]) == events:
            os.kill(pid, signal.SIGKILL)

    kill_in_time(None)
    core.then = kill_in_time
    take_over(core, task, start, journal[:180], 100)
    await core.settled(task)
    if not events:
        os.kill(pid, signal.SIGKILL)
    for entry in journal[180:]:
        core.feed(task, entry)
    assert (await core.settled(task)).ended and core.counters["agent_workers_lost"]
    assert [event.entry for event in core.of[task] if event.entry] == journal
    assert len(core.of[task]) == len(journal) + 2
    assert [call.index for event in core.of[task] for call in event.calls] == [*range(200)]
