"""Open bugs of an agent's loop."""

import asyncio

import pytest

import stoker
from stoker.workflow.replay.loans import Loan
from tests.host.rig import crash_hosts, simulated
from tests.workflow.driver import Driver, echo
from tests.workflow.test_receives import ring, send
from tests.workflow.test_wind_down import finish


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="an agent may still handle a failure that it holds, and no status names one",
)
@simulated(hosts=1)
async def test_a_failure_that_is_held_for_ever_comes_to_light(c):
    @c.app.tool
    async def archive(text: str) -> None:
        raise OSError("the archive is down")

    @c.app.agent
    async def clerk() -> None:
        saves = []
        while True:
            saves.append(archive(await stoker.receive(str)))

    await crash_hosts(c)
    session = await c.user.open("clerk", {})
    await session.send("a note")
    await asyncio.sleep(5)
    assert "archive is down" in repr(await session.status())


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a receive that a wait has reported as done stays done",
)
def test_a_receive_that_is_cancelled_after_a_timed_out_wait_gives_its_message_back():
    async def main():
        approval, job = stoker.receive(str), echo("job")
        await asyncio.wait({approval, job}, timeout=1)
        approval.cancel()
        job.cancel()
        return await stoker.receive(str)

    d = Driver(main)
    send(d, "first")
    ring(d)
    d.confirm_cancels()
    assert d.run.ended and d.result == "first"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a message is lent only to a receive that is wanted"
)
@pytest.mark.parametrize("in_a_gather", [False, True])
def test_every_check_that_does_not_block_sees_a_message(in_a_gather):
    async def main():
        stop = stoker.receive(str)
        if in_a_gather:
            await asyncio.wait([stop := asyncio.gather(stop)], timeout=1)
        await echo("draft")
        return stop.done() if in_a_gather else not stop.cancel()

    d = Driver(main)
    if in_a_gather:
        ring(d)
    send(d, "stop")
    finish(d)
    assert d.result is True


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each message has every open receive reviewed"
)
def test_a_gather_of_receives_takes_linear_time(monkeypatch):
    async def main():
        await asyncio.gather(*(stoker.receive(int) for _ in range(100)))

    looks, look = [], Loan.is_on_its_way
    monkeypatch.setattr(Loan, "is_on_its_way", lambda loan: looks.append(1) or look(loan))
    send(Driver(main), *range(100))
    assert len(looks) < 1000
