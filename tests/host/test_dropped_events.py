"""A client drops the events that it has read, so that a session which restarts need never end."""

import asyncio

import pytest

import stoker
from tests.host.rig import crash_hosts, noise, reach_state, simulated, stored_bytes, turn


@simulated(shards=1)
async def test_a_session_that_restarts_can_live_for_ever(c, monkeypatch):
    monkeypatch.setattr("stoker.host.core.proposals.SESSION_BYTES_MAX", 5000)
    monkeypatch.setattr("stoker.host.storage.history.MESSAGE_IDS_KEPT", 10)
    session = await c.user.open("talker", {"shed": True})
    for number in range(1, 101):
        assert await turn(session, str(number)) == f"2:{number}@1"
        assert (await session.drop_events()).events_dropped == session.cursor == number


@pytest.mark.parametrize("age_s", [0, 200])
@simulated(shards=1)
async def test_the_rest_keep_their_numbers_and_no_reader_meets_a_silent_gap(c, age_s):
    session = await c.user.open("impatient", {"patience_s": 1e6})
    for number in range(1, 6):
        await session.send(number, id=f"m{number}")
        await session.next_event()
    for through in (3, 3, 1):
        await session.drop_events(through)
        await asyncio.sleep(age_s)
    with pytest.raises(stoker.Conflict, match="has no event 6"):
        await session.drop_events(6)
    await crash_hosts(c)
    status = await session.status()
    assert (status.events, status.events_dropped) == (5, 3)
    with pytest.raises(stoker.Conflict, match="read with `after=3`"):
        await anext(session.events(after=2))
    await session.send(1, id="m1")  # It is still known to be a repeat.
    await session.close()
    assert (await session.drop_events(5)).events_dropped == 3
    assert [(each.seq, each.value) async for each in session.events(after=3)] == [(4, 4), (5, 5)]


@simulated(shards=1)
async def test_dropped_events_leave_the_store(c):
    @c.app.agent
    async def reporter() -> None:
        for number in range(10):
            await stoker.emit(noise(number, 100_000))
        await stoker.receive()

    await crash_hosts(c)
    session = await c.user.open("reporter")
    await asyncio.sleep(200)
    assert stored_bytes(c) > 500_000
    await session.drop_events(10)
    await reach_state(session, "waiting")
    await asyncio.sleep(200)
    assert stored_bytes(c) < 2000
