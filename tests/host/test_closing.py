"""Closing needs no replay, and has no effect until it has committed."""

import asyncio
import time

import pytest

from stoker.errors import Unavailable
from stoker.host.execution.local import LocalExecutor
from stoker.protocol import requests as rq
from stoker.protocol import steps
from stoker.sim.ledger import LEDGER
from tests.host.rig import crash_hosts, reach, reach_state, simulated, turn


def owner(c):
    return next(name for name, host in c.hosts.items() if host._rt.shards)


async def lose_a_close(c, session):
    """Returns what its host sent to other nodes from then on."""
    name, sent = owner(c), []
    runtime = c.hosts[name]._rt
    send = runtime.send
    runtime.send = lambda address, message: (sent.append(type(message)), send(address, message))
    with c.network.cut([name], [LEDGER]):
        with pytest.raises(Unavailable):
            await c.hosts[name].ask(rq.Close(session.id, None))
        await reach(lambda: all(host._rt.shards for host in c.hosts.values()))
    return set(sent)


@simulated(shards=1)
async def test_a_close_that_never_commits_leaves_an_object_as_it_was(c):
    session = await c.user.open("counter")
    assert await turn(session, 2) == 2
    assert steps.Discard not in await lose_a_close(c, session)
    assert await turn(session, 3) == 5


@simulated(shards=1)
async def test_a_close_that_never_commits_leaves_a_step_running(c):
    session = await c.user.open("once", {"seconds": 30})
    await reach(lambda: c.runs["began once"])
    assert not {steps.Drop, steps.Drops} & await lose_a_close(c, session)
    assert await session.result() == "once@1" and c.runs["began once"] == 1


@pytest.fixture
def endless_replays(monkeypatch):
    """Once this list has an item, an agent with a journal gets no time at all."""
    slow, start = [], LocalExecutor.start

    def starting(self, order):
        start(self, order)
        self._runs[order.task].halted = bool(slow and order.journal)

    monkeypatch.setattr(LocalExecutor, "start", starting)
    return slow


@pytest.mark.parametrize("cause", ["takeover", "message"])
@simulated(shards=1)
async def test_a_replay_that_never_ends_holds_up_neither_close_nor_others(
    c, endless_replays, cause
):
    session = await c.user.open("talker")
    await turn(session, "hello")
    endless_replays.append(True)
    if cause == "takeover":
        await crash_hosts(c)
    else:
        await reach(lambda: c.counters()["sessions_evicted"], within_s=300)
        with pytest.raises(Unavailable, match="still being replayed"):
            await c.hosts[owner(c)].ask(rq.Send(session.id, None, "m", b'"again"'))
    await reach_state(session, "working")
    assert await (await c.user.open("once")).result() == "once@1"
    async with asyncio.timeout(0.5):
        assert (await session.close()).state == "closed"


@simulated(shards=1)
async def test_a_timer_is_not_lost_to_a_fold_in_the_middle_of_a_replay(c, endless_replays):
    session = await c.user.open("impatient", {"patience_s": 1000})
    assert await turn(session, 1) == 1
    await reach(lambda: c.counters()["sessions_evicted"], within_s=300)
    endless_replays.append(True)
    with pytest.raises(Unavailable):
        await c.hosts[owner(c)].ask(rq.Send(session.id, None, "m", b"2"))
    await asyncio.sleep(300)
    endless_replays.clear()
    await crash_hosts(c)
    await asyncio.sleep(900)
    status = await session.status()
    assert status.updated_at - status.created_at == pytest.approx(1000, abs=5)


@pytest.mark.parametrize("as_child", [False, True])
@simulated()
async def test_an_agent_that_restarts_without_ever_waiting_can_be_cancelled(c, as_child):
    session = await c.user.open("whirl", {"as_child": as_child})
    await session.cancel()
    await reach_state(session, "cancelled", within_s=2)


@simulated(shards=1)
async def test_a_halted_session_lists_its_unhandled_failure_on_its_next_host(c):
    @c.app.agent
    async def failing() -> None:
        raise ValueError("nobody reads this")

    @c.app.agent
    async def desk() -> None:
        await asyncio.wait([failing()])
        await asyncio.sleep(5)
        time.sleep(600)  # noqa: ASYNC251

    await crash_hosts(c)
    await reach_state(session := await c.user.open("desk"), "parked")
    [before] = (await session.status()).unhandled
    await crash_hosts(c)
    await asyncio.sleep(10)
    assert list((await session.status()).unhandled) == [before]
