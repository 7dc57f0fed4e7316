"""Agents on the host's own loop, on a virtual clock."""

import asyncio
from functools import wraps

import pytest

import stoker
from stoker.errors import BadRequest, NotFound
from stoker.host.core.excerpts import Excerpt
from stoker.host.execution.interface import AgentParked
from stoker.host.execution.playback import CALLS_A_PIECE
from stoker.protocol.outcomes import CANCEL_INDEX, Entry, OutcomeStatus
from stoker.sim.loop import run
from tests.execution.rig import running

app = stoker.App("slices")
unwound = []


@app.tool
async def echo(value: int) -> int | str:
    return value


@app.agent
async def steps(count: int) -> list[int | str]:
    return [await echo(number) for number in range(count)]


@app.agent
async def fan(count: int) -> int:
    return len(await asyncio.gather(*map(echo, range(count))))


@app.agent
async def waits() -> int:
    try:
        return await stoker.receive(int)
    finally:
        unwound.append(stoker.info().session)


def simulated(test):
    async def main():
        async with running(app) as core:
            await test(core)

    wrapper = wraps(test)(lambda: run(main()))
    del wrapper.__wrapped__
    return wrapper


@simulated
async def test_a_replay_makes_the_same_events_and_lets_the_loop_turn(core):
    first = core.start("steps", count=3000)
    journal = await core.play(first)
    again = core.start("steps", journal, count=3000)
    core.executor.run_slice()
    assert 0 < len(core.of[again]) < 200
    await core.settled(again)
    assert [event.entry for event in core.of[again]] == [None, *journal]
    assert core.result(again) == list(range(3000))
    assert core.counters["entries_replayed"] == 3000


@simulated
async def test_a_fan_out_comes_in_pieces_before_its_next_entry(core):
    task = core.start("fan", count=2000)
    await core.until(lambda: core.of[task])
    entry = core.answer(task, core.of[task][0].calls[0], 0)
    await core.settled(task)
    *pieces, last_piece, fed = core.of[task]
    assert all(piece.more and len(piece.calls) <= CALLS_A_PIECE for piece in pieces)
    assert not last_piece.more and fed.entry is entry
    assert [call.index for event in core.of[task] for call in event.calls] == list(range(2000))


@simulated
async def test_short_turns_go_before_replays_of_any_tenant(core):
    journal = await core.play(core.start("steps", count=1000))
    replays = [core.start("steps", journal, count=1000) for _ in range(20)]
    await core.until(lambda: all(core.of[task] for task in replays))
    for tenant in "ab":
        before = len(core.events)
        await core.settled(core.start("steps", tenant=tenant, count=1))
        assert len(core.events) - before < 200


@simulated
async def test_a_tenant_with_many_sessions_gets_no_more_time_than_one_with_few(core):
    journal = await core.play(core.start("steps", count=2000))
    before = len(core.events)
    for _ in range(50):
        core.start("steps", journal, tenant="many", count=2000)
    await core.settled(core.start("steps", journal, tenant="few", count=2000))
    assert 3500 < len(core.events) - before < 4500


@simulated
async def test_a_replay_is_not_starved_by_a_stream_of_short_turns(core):
    journal = await core.play(core.start("steps", count=1000))
    replay = core.start("steps", journal, count=1000)
    core.then = lambda event: event.task is replay or core.start("steps", count=0)
    core.start("steps", count=0)
    await core.settled(replay)


@simulated
async def test_the_entries_of_one_commit_are_fed_in_one_slice(core):
    tasks = [core.start("steps", count=1) for _ in range(300)]
    for task in tasks:
        await core.settled(task)
    for task in tasks:
        core.answer(task, core.of[task][0].calls[0], 7)
    core.executor.run_slice()
    assert all(core.result(task) == [7] for task in tasks)


@simulated
async def test_stop_is_immediate_and_the_unwinding_comes_later_in_slices(core):
    tasks = [core.start("waits") for _ in range(3000)]
    core.answer(tasks[-1], (await core.settled(tasks[-1])).calls[0], 1)
    unwound.clear()
    core.events.clear()
    for task in tasks:
        core.stop(task)
    assert not unwound
    core.executor.run_slice()
    assert 0 < len(unwound) < 3000
    await asyncio.sleep(1)
    assert len(unwound) == 3000 and not core.events


@simulated
async def test_a_run_can_be_stopped_from_inside_one_of_its_events(core):
    core.then = lambda event: core.stop(event.task)
    task = core.start("fan", count=2000)
    await asyncio.sleep(1)
    assert len(core.of[task]) == 1


@simulated
async def test_a_cancel_after_the_end_still_gets_its_event(core):
    task = core.start("steps", count=0)
    core.feed(task, cancel := Entry("0", CANCEL_INDEX, 0, OutcomeStatus.CANCELLED, b"", 0.0))
    assert (await core.settled(task)).entry is cancel
    assert core.result(task) == []


@simulated
async def test_an_excerpt_is_fed_whole_and_stays_an_excerpt(core):
    task = core.start("steps", count=1)
    entry = core.answer(task, (await core.settled(task)).calls[0], "x" * 1000)
    entry.value = Excerpt(entry.value, b"x" * 1000, 0)
    await core.settled(task)
    assert core.result(task) == ["x" * 1000] and type(entry.value) is Excerpt


@simulated
async def test_a_run_that_strays_parks_and_says_no_more(core):
    journal = await core.play(core.start("steps", count=3))
    task = core.start("steps", journal[::-1], count=3)
    assert "strayed" in str((await core.settled(task)).reason)
    assert isinstance(await core.settled(core.start("missing")), AgentParked)
    assert len(core.of[task]) == 2


@simulated
async def test_deferred_work_keeps_its_order_and_takes_turns_with_other_tenants(core):
    done = []
    for number in range(1000):
        core.executor.defer("a", "u", lambda number=number: done.append(number))
    await core.settled(core.start("steps", tenant="b", count=0))
    assert len(done) < 200
    await asyncio.sleep(1)
    assert done == list(range(1000))


@simulated
async def test_arguments_and_messages_are_checked(core):
    with pytest.raises(NotFound):
        await core.executor.check_args("a", core.version, "missing", b"{}")
    with pytest.raises(BadRequest):
        await core.executor.check_args("a", core.version, "steps", b'{"count":[]}')
    task = core.start("waits")
    index = (await core.settled(task)).calls[0].index
    await core.executor.check_message(task, index, b"1")
    with pytest.raises(BadRequest):
        await core.executor.check_message(task, index, b"[]")


@simulated
async def test_the_slice_after_a_commit_does_not_wait_for_a_replay(core):
    journal = await core.play(core.start("steps", count=1000))
    replay = core.start("steps", journal, count=1000)
    await core.until(lambda: len(core.of[replay]) > 100)
    core.events.clear()
    others = [core.start("steps", tenant=tenant, count=0) for tenant in "ab"]
    core.executor.run_slice()
    assert {event.task for event in core.events} == set(others)
