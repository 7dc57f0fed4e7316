"""Limits and pauses of hosts that are still not as promised."""

import asyncio

import pytest

from stoker.host.shards.ownership import Ownership
from stoker.host.storage import chunks
from stoker.host.storage.history import History
from tests.host import test_host_budget as budget
from tests.host import test_ledger_space as space
from tests.host.rig import reach, simulated
from tests.host.test_balance import lose_a_holder
from tests.host.test_containment import plant
from tests.host.test_standbys import ids_on, open_crews
from tests.host.test_stopping import busy_node


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("each host takes values that the others have yet to see")
def test_a_tenant_with_large_values_stops_below_four_fifths_of_the_quota():
    for phase_s in space.PHASES_S:
        space.test_a_tenant_that_fills_its_share_stops_only_itself(
            agent="keeper", args={"size": 1_000_000}, count=24, phase_s=phase_s, most=0.8
        )


@pytest.mark.xfail(
    strict=True, raises=(ExceptionGroup, AssertionError), reason="nothing contains an error there"
)
@pytest.mark.parametrize(("owner", "name"), [(History, "apply"), (Ownership, "_tend")])
@simulated(hosts=1)
async def test_an_error_in_a_record_or_in_ownership_ends_no_host(
    c, monkeypatch, internal_errors, owner, name
):
    host = c.hosts["host-0"]
    plant(monkeypatch, owner, name)
    await c.user.open("counter")
    await asyncio.sleep(60)
    internal_errors.clear()
    assert c.hosts["host-0"] is host


@known("a session's objects share one binding, which ends only with its last running call")
@simulated()
async def test_a_method_need_not_wait_for_another_objects_call_on_a_stopping_sandbox(c):
    @c.app.stateful
    class Bench:
        async def test(self, seconds: float) -> None:
            c.runs["began"] += 1
            await asyncio.sleep(seconds)

    @c.app.agent
    async def team() -> None:
        long = Bench().test(15)
        await asyncio.sleep(4)
        await Bench().test(0)
        await long

    await c.fault("kill", "node", list(c.running), 0.5)
    await c.user.open("team")
    await reach(lambda: c.runs)
    stopping = asyncio.create_task(c.stop(busy_node(c)))
    await asyncio.sleep(5)
    began = c.runs["began"]
    await stopping
    assert began == 2


@known("the old owner drops a shard's sessions, and their new standby replays them from the start")
@simulated(slots=200)
async def test_a_host_that_is_lost_just_after_it_took_shards_costs_no_replay(c):
    await open_crews(c, ids_on(c, "host-0", 3))
    await asyncio.sleep(20)
    await c.hosts["host-0"].drain()
    c.kill("host-0")
    c.start("host-0")
    await reach(lambda: c.counters()["copies_used"] == 3)
    await reach(lambda: "host-0" in c.hosts and c.hosts["host-0"].ready)
    c.kill("host-1")
    await asyncio.sleep(3)
    assert not c.counters()["entries_replayed"]


@known("a session leaves memory only between turns, and these are never between two")
@simulated(hosts=1, policy="blind")
async def test_sessions_that_always_have_a_message_waiting_keep_no_other_out(c):
    await budget.begin(c)
    *busy, last = await budget.fill(c, 0.1, most=26)
    await asyncio.sleep(130)

    async def send_all(session):
        for _ in range(5):
            await c.client(timeout_s=None).session(session.id).send(30.0)

    tasks = [asyncio.create_task(send_all(each)) for each in busy]
    await asyncio.sleep(5)
    tasks.append(sent := asyncio.create_task(send_all(last)))
    await asyncio.sleep(100)
    was_let_in = sent.done()
    for task in tasks:
        task.cancel()
    assert was_let_in


@known("a session has one sandbox, so all its objects move once its longest call has ended")
@simulated()
async def test_a_sandbox_that_is_stopped_holds_up_no_other_objects_method(c):
    @c.app.stateful
    class Bench:
        async def test(self, label: str, seconds: float) -> None:
            c.runs[label] += 1
            await asyncio.sleep(seconds)

    @c.app.agent
    async def team() -> None:
        long, brief = Bench().test("long", 15), Bench()
        for _ in range(30):
            await brief.test("brief", 0.5)
        await long

    await c.fault("kill", "node", list(c.running), 0.5)
    await c.user.open("team")
    await reach(lambda: c.runs["long"])
    stop = asyncio.create_task(c.stop(busy_node(c)))
    await asyncio.sleep(10)
    count = c.runs["brief"]
    await stop
    assert count > 15


@known("its servers go out of use as soon as it begins to drain")
@simulated()
async def test_the_model_servers_of_a_node_that_is_stopped_stay_in_use(c):
    await c.user.open("once", {"seconds": 15})
    await asyncio.sleep(1)
    stop = asyncio.create_task(c.stop(busy_node(c)))
    await asyncio.sleep(5)
    models = [
        it.up
        for it in c.hosts["host-0"]._rt.fleet.servers.values()
        if it.instance.pool != "sandbox"
    ]
    await stop
    assert all(models)


@known("an heir reads and decodes each shard's whole log before it goes on from any copy")
@simulated(slots=200)
async def test_a_takeover_waits_only_for_the_records_that_its_copies_lack(c, monkeypatch):
    await open_crews(c, ids_on(c, "host-0", 3))
    await asyncio.sleep(20)
    before, read_log = [], chunks.read_log

    def counting(found):
        before.extend(found * (not c.counters()["copies_used"]))
        return read_log(found)

    monkeypatch.setattr(chunks, "read_log", counting)
    c.kill("host-0")
    await reach(lambda: c.counters()["copies_used"] == 3)
    assert len(before) <= 6


@known("each owner counts that wait on its own clock")
@simulated(hosts=2)
async def test_a_drain_does_not_begin_the_wait_for_a_lease_again(c):
    state = await lose_a_holder(c)
    await asyncio.sleep(3)
    await next(it for it in c.hosts.values() if state.shard.number in it.shards).drain()
    await asyncio.sleep(2)
    assert c.counters()["leases_waited_out"]


@known("a result is taken whatever the budget says, and nothing tells its size beforehand")
@simulated(hosts=1, policy="blind")
async def test_results_that_come_together_do_not_overfill_a_host(c):
    @c.app.tool
    async def late() -> str:
        await asyncio.sleep(5)
        return "x" * budget.SIZE

    @c.app.agent
    async def reader() -> None:
        await late()
        await asyncio.sleep(20)

    await budget.begin(c)
    for _ in range(30):
        await c.user.open("reader")
    await asyncio.sleep(20)
    assert c.fullest < 1
