"""A full session can still read, emit and restart. Past its reserve it parks, and loses nothing."""

import pytest

import stoker
from tests.host.rig import crash_hosts, reach_state, simulated, turn
from tests.host.test_shipping import deploy

LIMIT = 100_000


@pytest.fixture(autouse=True)
def small_sessions(monkeypatch):
    for module in "core.proposals", "serving.service":
        monkeypatch.setattr(f"stoker.host.{module}.SESSION_BYTES_MAX", LIMIT)


def assistant(stops_after=None):
    app = stoker.App("rig")

    @app.stateful
    class Project:
        async def read(self) -> str:
            return "work " * 400

        async def output(self, size: int) -> str:
            return "x" * size

    @app.agent
    async def child() -> str:
        await stoker.emit("from the child")
        return "done " * 400

    @app.agent
    async def main() -> None:
        project = Project()
        while True:
            try:
                match order := await stoker.receive(int | str):
                    case int():
                        stoker.emit(len(await project.output(order)))
                    case "read":
                        stoker.emit((await project.read())[:4])
                    case "child":
                        stoker.emit((await child())[:4])
                    case "flood":
                        for number in range(30):
                            stoker.emit([number, "x" * (9000 if number % 2 else 9)])
                    case "restart":
                        stoker.emit("restarting")
                        stoker.restart()
            except stoker.CallFailed as failure:
                stoker.emit(failure.kind)

    @app.agent
    async def stubborn(done: bool = False) -> str:
        project, failures = Project(), 0
        while not done:
            try:
                await project.output(20_000)
            except stoker.CallFailed:
                if (failures := failures + 1) == stops_after:
                    stoker.restart(True)
        return "saved"

    app.code = str(stops_after)
    return app


async def filled(c):
    await deploy(c, assistant())
    session = await c.user.open("main")
    for size in 20_000, 2000, 200, 20:
        while await turn(session, size) != "TooLarge":
            pass
    return session


@simulated()
async def test_a_full_session_reads_emits_and_restarts(c):
    session = await filled(c)
    await crash_hosts(c)
    for _ in range(5):
        assert await turn(session, "read") == "work"
    assert await turn(session, "child") == "from the child"
    assert (await session.next_event()).value == "done"
    assert await turn(session, 20) == "TooLarge"
    with pytest.raises(stoker.TooLarge):
        await session.send("x" * 70_000)
    assert await turn(session, "restart") == "restarting"
    assert await turn(session, 20_000) != "TooLarge"


@pytest.mark.parametrize("at_once", [1, 1_000_000])
@simulated()
async def test_an_event_past_the_reserve_waits_until_there_is_room(c, monkeypatch, at_once):
    monkeypatch.setattr("stoker.host.core.proposals.UNSETTLED_BYTES_MAX", at_once)
    session, seen = await filled(c), []
    await session.send("flood")
    await reach_state(session, "parked")
    await crash_hosts(c)
    assert "Drop its events" in (await session.status()).error.message
    while len(seen) < 30:
        seen.append((await session.next_event()).value[0])
        if (status := await session.status()).state == "parked" and status.events == session.cursor:
            await session.drop_events()
            await session.resume()
    assert seen == [*range(30)]
    assert await turn(session, "read") == "work"


@simulated()
async def test_an_agent_that_ignores_the_refusals_parks_until_its_code_restarts(c):
    await deploy(c, assistant())
    await reach_state(session := await c.user.open("stubborn"), "parked", within_s=600)
    calls = (await session.timeline()).turn.futures
    await deploy(c, assistant(stops_after=sum(each.outcome == "failed" for each in calls) + 1))
    await reach_state(session, "done")
    assert await session.result() == "saved"
