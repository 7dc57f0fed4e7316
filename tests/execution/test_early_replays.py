"""A replay that goes on from an early one. The core must not be able to tell."""

# ruff: noqa: F811

import os
import signal
from random import Random

import pytest
from msgspec.structs import replace

from stoker.host.execution.early import before_its_end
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


async def replay_early(core, start, journal):
    await core.settled(task := core.begin(before_its_end(start), journal, early=True))
    return task


async def replay(core, start, journal, count):
    """What the core sees of a replay of `count` entries, and of the rest as they come."""
    seen = []

    def on_event(event):
        calls = [(call.index, call.fingerprint, look(call)) for call in event.calls]
        seen.append((event.entry, calls, [*event.cancels], event.ended, event.unhandled))

    core.then = on_event
    await core.settled(task := core.begin(start, journal[:count]))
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
        early = await replay_early(core, start, journal[:known])
        assert await replay(core, start, journal, count) == expected
        core.stop(early)
    assert core.counters["early_replays_used"] == 3 and not core.executor._runs


async def test_the_steps_that_were_replayed_early_do_not_run_again(core, tmp_path):
    """Its first step would now make another call."""
    start, journal = await record(core, "fickle", mark=str(mark := tmp_path / "mark"))
    await replay_early(core, start, [])
    mark.touch()
    await core.settled(task := core.begin(start, journal))
    assert len(core.of[task][0].calls) == 2


@pytest.mark.parametrize(
    "change",
    [
        lambda start, journal: (start, journal[:3]),
        lambda start, journal: (start, [journal[1], journal[0], *journal[2:]]),
        lambda start, journal: (start, [replace(journal[0], at=1002.0), *journal[1:]]),
        lambda start, journal: (start._replace(args=b'{"count":7}'), journal),
        lambda start, journal: (start._replace(trial=Trial(True, False, 99)), journal),
    ],
    ids=["shorter", "reordered", "another outcome", "restarted", "on trial"],
)
async def test_an_early_run_with_other_inputs_is_not_used(core, change):
    start, journal = await record(core, "fan", count=6)
    await replay_early(core, start, journal[:4])
    start, journal = change(start, journal)
    await core.settled(task := core.begin(start, journal))
    assert [event.entry for event in core.of[task]] == [None, *journal]
    assert (core.counters["early_replays_used"], core.counters["early_replays_wasted"]) == (0, 1)


@pytest.mark.parametrize("is_all_known", [False, True])
async def test_new_code_is_still_judged_at_the_real_end(core, is_all_known):
    start, journal = await record(core, "thinker", step_s=0, steps=3)
    failure = b'{"kind":"Broken","message":"no"}'
    journal[-1] = replace(journal[-1], status=OutcomeStatus.FAILED, value=failure)
    start = start._replace(trial=Trial(True, False, 3), decided=((3, b""),))
    await replay_early(core, start, journal[: 2 + is_all_known])
    last = await core.settled(task := core.begin(start, journal))
    assert isinstance(last.reason, OutcomeChanged) and core.counters["early_replays_used"]
    assert not any(event.ended for event in core.of[task][:-1])


@pytest.mark.parametrize("events", [0, 1, 50, 150])
async def test_no_call_is_lost_or_repeated_if_the_worker_dies_meanwhile(core, events):
    start, journal = await record(core, "thinker", step_s=0, steps=200)
    pid = worker_of(core, await replay_early(core, start, journal[:100])).pid
    task = core.begin(start, journal[:180])

    def kill_in_time(_):
        if len(core.of[task]) == events:
            os.kill(pid, signal.SIGKILL)

    kill_in_time(None)
    core.then = kill_in_time
    await core.settled(task)
    for entry in journal[180:]:
        core.feed(task, entry)
    assert (await core.settled(task)).ended and core.counters["agent_workers_lost"]
    assert [event.entry for event in core.of[task]] == [None, *journal]
    assert [call.index for event in core.of[task] for call in event.calls] == [*range(200)]
