"""A takeover finds in the ledger all that the steps already sent were based on."""

import asyncio

import pydantic
import pytest

import stoker
from stoker.host.core import agents
from stoker.host.core.dispatch import Dispatch
from stoker.host.storage.log import ShardLog
from stoker.host.storage.records import Began, Decided
from tests.host.rig import crash_hosts, reach, simulated
from tests.host.test_directories import crash_sandboxes

ORDERS = [0]
"""Stands for a clock that a validator reads."""


class Order(pydantic.BaseModel):
    id: str = ""

    @pydantic.model_validator(mode="after")
    def fill(self):
        self.id = self.id or f"order-{ORDERS[0]}"
        return self


def stall_commits_at(monkeypatch, kind):
    """As if the first host to propose such a record were cut off from the ledger just then."""
    append, stalled = ShardLog.append, []

    def append_unless_stalled(self, item, weight):
        if type(item[1]) is kind and not stalled:
            stalled.append(self)
        if self not in stalled:
            append(self, item, weight)

    monkeypatch.setattr(ShardLog, "append", append_unless_stalled)
    return stalled


@pytest.mark.parametrize("kind", [Began, Decided])
@simulated(hosts=1, shards=1)
async def test_a_call_runs_under_one_key_though_its_host_is_lost(c, monkeypatch, kind):
    keys = []

    @c.app.tool
    async def charge(what: str) -> None:
        keys.append(stoker.step().key)

    @c.app.agent
    async def stamp() -> None:
        await charge(str(stoker.now()))

    @c.app.agent
    async def shop() -> None:
        if kind is Began:
            await stamp()
        else:
            await charge((await stoker.receive(Order)).id)

    await crash_sandboxes(c)
    monkeypatch.setattr(agents, "LATE_START_S", -1)
    stalled = stall_commits_at(monkeypatch, kind)
    session = await c.user.open("shop")
    if kind is Decided:
        await session.send({})
    await reach(lambda: stalled)
    await asyncio.sleep(2)
    ORDERS[0] += 1
    await crash_hosts(c)
    await session.result()
    assert len(set(keys)) == 1


@simulated(hosts=1, shards=1)
async def test_a_failure_that_two_hosts_hear_of_counts_once(c, monkeypatch):
    attempts = []

    @c.app.stateful(retries=1)
    class Shaky:
        async def work(self) -> str:
            attempts.append(None)
            if len(attempts) == 1:
                raise ConnectionError("a passing failure")
            return "ok"

    @c.app.agent
    async def patient() -> str:
        return await Shaky().work()

    await crash_sandboxes(c)
    with monkeypatch.context() as muted:
        send = Dispatch.send
        muted.setattr(Dispatch, "drop", lambda *_: None)
        muted.setattr(Dispatch, "send", lambda *given: None if attempts else send(*given))
        session = await c.user.open("patient")
        await reach(lambda: c.counters()["retries"])
        await asyncio.sleep(1)
        c.kill("host-0")
    c.start("host-0")
    assert await session.result() == "ok"
