"""A session's status shows its unhandled failures and counts its unread messages."""

import asyncio
from datetime import datetime
from zoneinfo import ZoneInfo

import pytest

import stoker
from stoker.errors import Unavailable
from stoker.protocol import requests as rq
from tests.host import test_closing
from tests.host.rig import crash_hosts, reach_state, simulated, turn

endless_replays = test_closing.endless_replays


async def deploy(c):
    @c.app.tool
    async def broken(n: int) -> None:
        raise OSError(f"{n}: " + "no space " * 100)

    @c.app.agent
    async def careless(count: int, work_s: float = 0) -> None:
        calls = [broken(n) for n in range(count)]
        await asyncio.sleep(work_s)
        while await stoker.receive(str) != "look":
            stoker.emit("ignored")
        await asyncio.gather(*calls, return_exceptions=True)
        await stoker.emit("looked")
        await asyncio.sleep(work_s)
        await stoker.receive()

    @c.app.agent
    async def deaf() -> None:
        await asyncio.wait([stoker.receive()])
        await asyncio.sleep(1000)

    await crash_hosts(c)


async def shown(c, session):
    """The same in memory, once only its row is left, and after takeovers from log and row."""
    seen = []
    for wait_s, crashes in (5, False), (5, True), (200, False), (5, True):
        if crashes:
            await crash_hosts(c)
        await asyncio.sleep(wait_s)
        stats = c.hosts["host-0"].stats()
        for status in [*await c.user.list(), await session.status()]:
            gauges = stats.sessions_unhandled, stats.sessions_ended_unread
            seen.append((status.unread, status.unhandled, gauges))
    assert all(each == seen[0] for each in seen), seen
    return seen[0]


@pytest.mark.parametrize("then", ["look", "close"])
@simulated(hosts=1)
async def test_a_failure_is_listed_until_it_is_handled(c, then):
    await deploy(c)
    session = await c.user.open("careless", {"count": 12})
    assert await turn(session, "hello") == "ignored"
    before = unread, unhandled, gauges = await shown(c, session)
    assert (unread, len(unhandled), gauges) == (0, 10, (1, 0))
    assert all("no space" in each.message and len(each.message) <= 300 for each in unhandled)
    if then == "look":
        assert await turn(session, "look") == "looked"
        assert await shown(c, session) == (0, (), (0, 0))
    else:
        await session.close()
        assert await shown(c, session) == before


@pytest.mark.parametrize("ending", ["done", "cancelled", "closed"])
@simulated(hosts=1)
async def test_unread_messages_are_counted_however_the_session_ends(c, ending):
    await deploy(c)
    session = await c.user.open("deaf")
    for n in range(3):
        await session.send(n)
    assert await shown(c, session) == (3, (), (0, 0))
    await {"done": session.result, "cancelled": session.cancel, "closed": session.close}[ending]()
    await reach_state(session, ending)
    assert await shown(c, session) == (3, (), (0, 1))


@pytest.mark.parametrize("parks", ["as it gets it", "as its next run starts"])
@pytest.mark.parametrize("takeovers", [False, True])
@simulated(hosts=1)
async def test_a_step_that_parks_has_not_read_its_message(c, parks, takeovers):
    @c.app.agent
    async def forgetful(restarts: bool, again: bool = False) -> None:
        if again:
            await asyncio.gather(stoker.receive(), stoker.receive())
        message = stoker.receive()
        if restarts:
            await asyncio.sleep(2)
            stoker.restart(False, True)
        await asyncio.wait([message])
        await stoker.receive()

    await crash_hosts(c)
    session = await c.user.open("forgetful", {"restarts": parks != "as it gets it"})
    await session.send("hello")
    await reach_state(session, "parked")
    assert (await session.status()).unread == 1
    if takeovers:
        assert await shown(c, session) == (1, (), (0, 0))
    await session.close()
    assert await shown(c, session) == (1, (), (0, 1))


@pytest.mark.parametrize("unread", [0, 1])
@simulated(hosts=1)
async def test_a_replay_that_parks_keeps_the_count(c, unread):
    greeting = ["hello"]

    @c.app.agent
    async def changing(reads: bool) -> None:
        await stoker.emit(greeting[0])
        await stoker.receive()
        await (stoker.receive() if reads else asyncio.wait([stoker.receive()]))
        await asyncio.sleep(1000)

    await crash_hosts(c)
    session = await c.user.open("changing", {"reads": not unread})
    for n in range(2):
        await session.send(n)
    assert await shown(c, session) == (unread, (), (0, 0))
    greeting[0] = "hi"
    await asyncio.sleep(1000)
    await reach_state(session, "parked")
    assert await shown(c, session) == (unread, (), (0, 0))


@simulated(hosts=1)
async def test_a_message_that_commits_with_a_close_is_counted(c):
    await deploy(c)
    session = await c.user.open("careless", {"count": 0})
    await reach_state(session, "waiting")
    c.weather.commit_s = 0.2  # The first request's commit keeps the other two together.
    async with asyncio.TaskGroup() as group:
        for request in session.status(), session.send("hello"), session.close():
            group.create_task(request)
            await asyncio.sleep(0.01)
    assert await shown(c, session) == (1, (), (0, 1))


@simulated(hosts=2)
async def test_the_messages_that_it_holds_can_be_sent_to_another_session(c, monkeypatch):
    monkeypatch.setattr("stoker.host.serving.service.PAGE_EVENTS_MAX", 2)

    @c.app.agent
    async def reader(again: bool) -> None:
        message = stoker.receive()
        await asyncio.sleep(10)
        if again:
            stoker.restart(False)
        await message
        await stoker.receive()
        await asyncio.sleep(1000)

    @c.app.agent
    async def zoned() -> str:
        return str((await stoker.receive(datetime)).tzinfo)

    await crash_hosts(c)
    session = await c.user.open("reader", {"again": True})
    sent = [datetime(2001, 2, day, tzinfo=ZoneInfo("Asia/Tokyo")) for day in (1, 2, 3)]
    for value in sent:  # The restart hands the first on, and the last stays in the inbox.
        await session.send(value)
    await asyncio.sleep(300)
    *given, waiting = await session.messages(datetime)
    assert [each.value for each in given if each.at] == sent[:2]
    assert (waiting.seq, waiting.at) == (3, 0)
    other = await c.user.open("zoned")
    await other.send(waiting.value)
    assert await other.result() == "Asia/Tokyo"


@pytest.mark.parametrize(("emits", "quiet_s"), [(True, 0), (False, 3)])
@pytest.mark.parametrize("how", ["parks", "stalls"])
@pytest.mark.parametrize("unread", [0, 1])
@simulated(hosts=1)
async def test_a_replay_that_never_reaches_a_message_counts_it_only_if_it_was_unread(
    c, endless_replays, unread, how, emits, quiet_s
):
    @c.app.agent
    async def reader() -> None:
        await asyncio.sleep(1 + c.runs["bad deploy"])
        await asyncio.wait([message := stoker.receive()])
        if not unread:
            await message
        if emits:
            stoker.emit("seen")
        await asyncio.sleep(1000)

    await crash_hosts(c)
    await (session := await c.user.open("reader")).send("hello")
    await (session.next_event() if emits else asyncio.sleep(quiet_s))
    if how == "parks":
        c.runs["bad deploy"] = 1
    else:
        endless_replays.append(True)
    await crash_hosts(c)
    if how == "parks":
        await reach_state(session, "parked")
        assert (await session.status()).unread == unread
    assert (await session.close()).unread == unread


@simulated(hosts=1)
async def test_a_close_during_a_stalled_replay_keeps_the_stored_failures(c, endless_replays):
    await deploy(c)
    session = await c.user.open("careless", {"count": 1})
    await asyncio.sleep(300)
    endless_replays.append(True)
    with pytest.raises(Unavailable, match="still being replayed"):
        await c.hosts["host-0"].ask(rq.Send(session.id, None, "m", b'"look"'))
    assert len((await session.close()).unhandled) == 1
