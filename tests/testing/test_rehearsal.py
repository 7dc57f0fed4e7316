import asyncio
import itertools
import sys
import time

import pytest

import stoker
from stoker.testing import tool_call
from stoker.workflow.calls import Parked

app = stoker.App("shop")
clerk = app.model("clerk", retries=1)
tickets = itertools.count()


@app.tool(timeout=120)
async def bake(minutes: int) -> str:
    """Bake a loaf."""
    await asyncio.sleep(minutes * 60)
    return "loaf"


@app.tool(timeout=60)
async def outside() -> int:
    await asyncio.to_thread(time.sleep, 0.05)
    child = await asyncio.create_subprocess_exec(sys.executable, "-c", "raise SystemExit(3)")
    return await child.wait()


@app.stateful
class Till:
    def __init__(self) -> None:
        self.sales = []

    def ring(self, price: int) -> int:
        self.sales.append(price)
        if price < 0:
            raise ValueError("no refunds")
        return sum(self.sales)


@app.agent
async def baker(minutes: int) -> str:
    return await bake(minutes)


@app.agent
async def morning(minutes: list[int]) -> list[str]:
    return await asyncio.gather(*map(baker, minutes))


@app.agent
async def errand() -> int:
    return await outside()


@app.agent
async def counter(served: int = 0) -> int:
    till = Till()
    try:
        while served < 10:
            price = await asyncio.wait_for(stoker.receive(int), 3600)
            try:
                stoker.emit(await till.ring(price))
            except stoker.CallFailed as error:
                stoker.emit(error.message)
    except TimeoutError:
        stoker.restart(served + 10)
    except asyncio.CancelledError:
        stoker.emit("closing")
        raise
    return served


@app.agent
async def order() -> str:
    chat = clerk.chat("Serve.", temperature=0)
    reply = await chat.reply("Bread, please.", tools=[bake])
    return await chat.ask([call.result(bake(**call.args)) for call in reply.tool_calls])


@app.agent
async def unsteady() -> str:
    return await bake(next(tickets))


def test_time_is_virtual_and_agents_run_side_by_side(rehearse):
    session = rehearse(app, morning, {"minutes": [1, 1, 0]})
    assert session.result == ["loaf"] * 3
    assert session.elapsed_s == pytest.approx(60)
    assert session.calls == ["baker"] * 3 + ["bake"] * 3


def test_a_timeout_fails_the_session_and_cancels_the_rest(rehearse):
    session = rehearse(app, "morning", {"minutes": [600, 1]})
    assert session.state == "failed" and session.elapsed_s == pytest.approx(120)
    with pytest.raises(stoker.CallFailed, match="Timeout"):
        _ = session.result


def test_the_clock_waits_for_real_threads_and_processes(rehearse):
    assert rehearse(app, errand).result == 3


def test_messages_state_timers_and_restart(rehearse):
    session = rehearse(app, counter)
    for price in (2, -1, 3):
        session.send(price)
    with pytest.raises(stoker.BadRequest):
        session.send("three")
    session.advance(3599)
    assert (session.state, session.events) == ("waiting", [2, "no refunds", 5])
    session.advance(2)
    assert session.result == 10


def test_cancel(rehearse):
    session = rehearse(app, counter)
    session.cancel()
    assert (session.state, session.events) == ("cancelled", ["closing"])


def test_scripted_models_and_replaced_tools(rehearse):
    script = [OSError("overloaded"), tool_call("bake", minutes=600), "Here you are."]
    session = rehearse(app, order, models={"clerk": script}, tools={"bake": lambda minutes: "bun"})
    assert session.result == "Here you are."
    assert [request.text for request in session.requests] == ["Bread, please."] * 2 + ["bun"]
    assert session.requests[0].options["tools"][0]["function"]["description"] == "Bake a loaf."


def test_a_script_that_runs_out_fails_the_test(rehearse):
    with pytest.raises(AssertionError, match="no reply to 'Bread"):
        rehearse(app, order)


def test_crashes_expose_an_agent_that_is_not_deterministic(rehearse):
    assert rehearse(app, unsteady, tools={"bake": lambda minutes: "ok"}, crash=False).result == "ok"
    with pytest.raises(Parked, match=r"not deterministic.*minutes"):
        rehearse(app, unsteady)


def test_a_rehearsal_keeps_objects_apart_and_loses_no_note(rehearse):
    notes_app = stoker.App("notes")

    @notes_app.stateful
    class Pad:
        def __init__(self) -> None:
            self.lines: list[int] = []

        async def write(self, divisor: int) -> list[int]:
            self.lines.append(6 // divisor)
            return self.lines

    @notes_app.agent
    async def write_all(divisors: list[int]) -> list[int]:
        pad = Pad()
        writes = [pad.write(divisor) for divisor in divisors]
        return await writes[-1]

    for _ in range(2):
        assert rehearse(notes_app, write_all, {"divisors": [1, 2]}).result == [6, 3]
    assert rehearse(notes_app, write_all, {"divisors": [1, 0, 2]}).state == "failed"
