"""A bug parks a session that has waited, and loses nothing of it."""

import asyncio

import pytest

import stoker
from stoker.workflow.calls import Parked
from tests.host.rig import crash_hosts, reach_state, simulated, turn
from tests.host.test_shipping import deploy


def release(fixed=False, version="1", previous=()):
    app = stoker.App("rig", version, previous)
    model = app.model("model")

    @app.stateful
    class Tally:
        def __init__(self) -> None:
            self.total = 0

        async def add(self) -> int:
            self.total += 1
            return self.total

    @app.tool
    async def broken() -> None:
        raise OSError("no disk")

    @app.agent
    async def quitter() -> None:
        raise stoker.Fail("no such repository")

    @app.agent
    async def asker(tally: Tally) -> None:
        await tally.add()
        await stoker.ask_user("well?")

    @app.agent
    async def main(chat: stoker.Chat | None = None, tally: Tally | None = None) -> None:
        chat, tally = chat or model.chat(), tally or Tally()
        text = await stoker.receive(str)
        if text == "early" and not fixed:
            raise KeyError("early")
        answer = f"{await chat.ask(text)} {await tally.add()}"
        if text == "quit":
            await quitter()
        elif text == "unhandled" and not fixed:
            broken()
        elif text == "bug" and not fixed:
            raise KeyError("oops")
        elif text == "untidy":
            asker(tally)
            waiting = stoker.receive(str)
            try:
                await asyncio.sleep(5)
                raise KeyError(waiting.id)
            finally:
                await stoker.emit("tidied")
        stoker.emit(answer)
        stoker.restart(chat, tally)

    @app.agent
    async def looper(at_once: bool = False) -> None:
        async def background():
            raise TypeError("in the background")

        task = asyncio.create_task(background())
        try:
            while not at_once and await stoker.receive(str) != "bug":
                stoker.emit(task.get_name() and "fine")
        finally:
            raise KeyError("oops")

    return app


async def after_a_turn(c):
    await deploy(c, release())
    session = await c.user.open("main")
    assert await turn(session, "a") == "1:a 1"
    await reach_state(session, "waiting")
    return session


@simulated()
async def test_it_parks_with_its_traceback_and_goes_on_with_a_fix(c):
    session = await after_a_turn(c)
    for message in "bug", "b":
        await session.send(message)
    for _ in range(2):
        await reach_state(session, "parked")
        error = (await session.status()).error
        assert "KeyError: 'oops'" in error.message and 'raise KeyError("oops")' in error.traceback
        await session.resume()
        await crash_hosts(c)
    await deploy(c, release(fixed=True))
    assert [(await session.next_event()).value for _ in "ab"] == ["3:bug 2", "5:b 3"]


@pytest.mark.parametrize("keeps_old", [False, True])
@simulated()
async def test_a_turn_that_has_made_no_call_goes_on_in_a_new_version(c, keeps_old):
    session = await after_a_turn(c)
    await session.send("early")
    await reach_state(session, "parked")
    await deploy(c, release(True, "2", [release()] * keeps_old))
    assert (await session.next_event()).value == "3:early 2"
    assert await turn(session, "b") == "5:b 3"


@simulated()
async def test_an_unhandled_failure_parks_it_in_place_of_its_restart(c):
    session = await after_a_turn(c)
    assert await turn(session, "unhandled") == "3:unhandled 2"
    await reach_state(session, "parked")
    assert "no disk" in (await session.status()).error.message


@pytest.mark.parametrize("crashes", [False, True])
@simulated()
async def test_abandoning_a_turn_keeps_its_objects_and_unread_messages(c, crashes):
    session = await after_a_turn(c)
    with pytest.raises(stoker.Conflict, match="not parked"):
        await session.resume(abandon_turn=True)
    for message in "untidy", "b", "c":
        await session.send(message)
    await reach_state(session, "parked")
    assert [(await session.next_event()).value for _ in "ab"] == ["well?", "tidied"]
    if crashes:
        await asyncio.sleep(200)
        await deploy(c, release(version="2", previous=[release()]))
    await session.resume(abandon_turn=True)
    if crashes:
        await crash_hosts(c)
    assert [(await session.next_event()).value for _ in "ab"] == ["3:b 4", "5:c 5"]
    assert not await session.questions()
    assert (await session.status()).version == ("2" if crashes else "1")


@simulated()
async def test_a_session_that_never_restarted_cannot_abandon_all_its_turns(c):
    await deploy(c, release())
    session = await c.user.open("looper")
    await turn(session, "a")
    await reach_state(session, "waiting")
    assert 'raise TypeError("in the' in (await session.status()).unhandled[0].traceback
    await session.send("bug")
    await reach_state(session, "parked")
    with pytest.raises(stoker.Conflict, match="has never restarted"):
        await session.resume(abandon_turn=True)


@simulated()
async def test_what_ends_a_session_on_purpose_still_does(c):
    session = await after_a_turn(c)
    await session.send("quit")
    await reach_state(session, "failed")
    assert (await session.status()).error.message == "no such repository"
    await reach_state(await c.user.open("looper", {"at_once": True}), "failed")
    await reach_state(session := await c.user.open("looper"), "waiting")
    await session.cancel()
    await reach_state(session, "failed")


@simulated()
async def test_a_message_that_comes_during_a_restart_is_checked(c):
    session = await after_a_turn(c)
    for n in range(5):
        await turn(session, f"m{n}")
        with pytest.raises(stoker.BadRequest, match="does not fit its type"):
            await session.send(n)


def test_a_rehearsal_raises_where_a_cluster_parks(rehearse):
    session = rehearse(release(), "main", models={"model": lambda request: "ok"})
    with pytest.raises(Parked, match="raised KeyError: 'oops'"):
        session.send("bug")
    session = rehearse(release(), "main", models={"model": lambda request: "ok"})
    session.send("quit")
    assert session.state == "failed"
