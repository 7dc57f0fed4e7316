"""A session is shown as waiting only once a record says so, and any later host believes that."""

import asyncio
from contextlib import suppress

import pytest

import stoker
from stoker.errors import Unavailable
from stoker.protocol import requests as rq
from tests.host import test_closing, test_loose_ends
from tests.host.rig import crash_hosts, simulated, turn
from tests.host.test_shipping import deploy

endless_replays = test_closing.endless_replays


def app_that(code, ending):
    async def main() -> None:
        await stoker.receive()
        match ending:
            case "an awaited event":
                await stoker.emit("hello")
            case "a tool":
                await work()
        if code == "works":
            await work()
        if code != "returns":
            await (asyncio.sleep(1000) if ending == "a long sleep" else stoker.receive())

    async def work() -> None:
        pass

    app = stoker.App("rig")
    work, app.code = app.tool(work), code
    app.agent(main)
    return app


async def first_seen_waiting(session):
    while (status := await session.status()).state != "waiting" or status.turns < 2:
        pass


@pytest.mark.parametrize("code", ["returns", "works"])
@pytest.mark.parametrize("ending", ["an awaited event", "a tool", "nothing", "a long sleep"])
@simulated()
async def test_a_session_that_was_seen_waiting_is_parked_by_a_bad_deploy(c, ending, code):
    await deploy(c, app_that("waits", ending))
    await (session := await c.user.open("main")).send("go")
    await first_seen_waiting(session)
    for _ in range(2):  # The second host finds it parked, and must still know that it had rested.
        await deploy(c, app_that(code, ending))
        await asyncio.sleep(200)
        assert (await session.status()).state == "parked"
    await deploy(c, app_that("waits", ending))
    await asyncio.sleep(20)
    assert (await session.status()).state == "waiting"


@simulated(hosts=1)
async def test_a_close_during_a_stalled_replay_lists_the_failures_at_rest(c, endless_replays):
    await test_loose_ends.deploy(c)
    session = await c.user.open("careless", {"count": 1})
    await asyncio.sleep(3)
    endless_replays.append(True)
    await crash_hosts(c)
    assert (await session.close()).unhandled


@simulated(hosts=1)
async def test_a_close_during_a_stalled_replay_lists_no_failure_handled_before(c, endless_replays):
    await test_loose_ends.deploy(c)
    session = await c.user.open("careless", {"count": 1})
    await asyncio.sleep(300)
    await turn(session, "look")
    await first_seen_waiting(session)
    endless_replays.append(True)
    await crash_hosts(c)
    await asyncio.sleep(5)
    with suppress(Unavailable):
        await c.hosts["host-0"].ask(rq.Send(session.id, None, "m", b'"again"'))
    assert not (await session.close()).unhandled


@simulated(hosts=1, shards=1)
async def test_a_message_that_was_read_before_a_rest_is_never_counted(c, endless_replays):
    await deploy(c, app_that("waits", "nothing"))
    await (session := await c.user.open("main")).send("go")
    await first_seen_waiting(session)
    endless_replays.append(True)
    await crash_hosts(c)
    assert not (await session.close()).unread
