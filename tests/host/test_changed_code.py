"""A deploy ends no session: it parks, and a rollback brings it back."""

import asyncio

import pytest

import stoker
from stoker.workflow.calls import Parked
from tests.host.rig import reach_state, simulated, turn
from tests.host.test_shipping import deploy


def release(flaw=""):
    app = stoker.App("rig")
    app.code = f"with {flaw}"

    @app.tool
    async def work(seconds: int) -> int:
        if flaw == "refusal":
            raise Parked("mend the code")
        await asyncio.sleep(seconds)
        return seconds

    @app.agent
    async def main() -> None:
        stoker.emit(await stoker.receive(int))
        try:
            if flaw == "behind a clean-up":
                raise KeyError(flaw)
        finally:
            if flaw == "behind a clean-up":
                await work(0)
        if flaw == "return":
            return
        while True:
            if flaw == "failure":
                raise KeyError(flaw)
            call = work(await stoker.receive(int))
            if flaw == "in mid-work":
                raise KeyError(flaw)
            stoker.emit(await call)

    @app.agent
    async def parent() -> int:
        return await child()

    @app.agent
    async def child() -> int:
        await work(0)
        if flaw == "in a child":
            raise KeyError(flaw)
        return await work(60)

    return app


async def waiting_session(c):
    await deploy(c, release())
    session = await c.user.open("main")
    await turn(session, 0)
    return session


@pytest.mark.parametrize(
    ("flaw", "quiet_s"),
    [("failure", 1), ("failure", 200), ("return", 200), ("behind a clean-up", 200), ("refusal", 1)],
)
@simulated()
async def test_a_waiting_session_parks_until_the_rollback(c, flaw, quiet_s):
    session = await waiting_session(c)
    await asyncio.sleep(quiet_s)
    await deploy(c, release(flaw))
    await session.send(1)
    await reach_state(session, "parked")
    await asyncio.sleep(200)
    await deploy(c, release(flaw))
    await reach_state(session, "parked")
    await deploy(c, release())
    assert (await session.next_event()).value == 1


@simulated()
async def test_working_sessions_park_until_the_rollback(c):
    session = await waiting_session(c)
    await session.send(60)
    parent = await c.user.open("parent")
    await asyncio.sleep(5)
    for flaw, broken in ("in mid-work", session), ("in a child", parent):
        await deploy(c, release(flaw))
        await reach_state(broken, "parked")
        assert "KeyError" in (await broken.status()).error.message
    await deploy(c, release())
    assert (await session.next_event()).value == await parent.result() == 60


@simulated()
async def test_a_resume_accepts_the_failure(c):
    session = await waiting_session(c)
    await deploy(c, release("failure"))
    await reach_state(session, "parked")
    await session.resume()
    await reach_state(session, "failed")


@simulated()
async def test_a_sandbox_that_lacks_a_tool_fails_no_call(c):
    session = await waiting_session(c)
    routine = c.app.routines.pop("work")
    await session.send(1)
    await asyncio.sleep(20)
    assert (await session.status()).state == "working"
    c.app.routines["work"] = routine
    assert (await session.next_event()).value == 1
