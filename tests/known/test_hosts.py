"""Limits and pauses of hosts that are still not as promised."""

import asyncio
from unittest.mock import AsyncMock, patch

import pytest

from stoker import sim
from stoker.host.shards.ownership import Ownership
from stoker.host.storage import chunks
from stoker.host.storage.history import History
from stoker.protocol.gauge import Gauge
from stoker.protocol.outcomes import Retry, Suspicion, failed
from tests.cells.test_growing import add, first_cell
from tests.host import test_host_budget as budget
from tests.host import test_ledger_space as space
from tests.host.rig import Parrot, reach, simulated
from tests.host.test_balance import lose_a_holder
from tests.host.test_containment import plant
from tests.host.test_slow_ledger import timing_out
from tests.host.test_standbys import ids_on, open_crews
from tests.host.test_stopping import busy_node, took_s
from tests.host.test_weights import starved
from tests.sim.moving import set_plan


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


@known("a session waits for room to come into memory, and only a turn's end makes any")
@simulated(hosts=1, policy="blind")
async def test_an_admitted_session_begins_a_turn_while_long_turns_fill_its_host(c):
    await budget.begin(c)
    *busy, last = await budget.fill(c, 0.1, most=26)
    await asyncio.sleep(130)
    patient = c.client(timeout_s=None)
    tasks = [asyncio.create_task(patient.session(each.id).send(600.0)) for each in busy]
    await asyncio.sleep(5)
    tasks.append(sent := asyncio.create_task(patient.session(last.id).send(0.1)))
    await asyncio.sleep(300)
    was_let_in = sent.done()
    for task in tasks:
        task.cancel()
    assert was_let_in


@known("the others cannot tell it from a host whose heartbeats the slow ledger holds up")
@simulated(hosts=3, shards=6)
async def test_a_host_that_alone_loses_a_slow_ledger_is_taken_over_within_three_seconds(c):
    c.weather.commit_s = 0.16
    await asyncio.sleep(2)
    with timing_out(c, "host-0"):
        assert await took_s(reach(lambda: c.counters()["takeovers"])) < 3


@known("Linux frees its memory first, and until its port closes it only seems silent")
@simulated(slots=200)
async def test_a_killed_host_of_two_gigabytes_pauses_its_copied_sessions_for_a_fifth_of_a_second(c):
    await open_crews(c, ids_on(c, "host-0", 3))
    await asyncio.sleep(20)
    c.pause("host-0")
    asyncio.get_running_loop().call_later(0.26, c.kill, "host-0")
    assert await took_s(reach(lambda: c.counters()["copies_used"] == 3)) < 0.2


@known("copies would take such a host to its limit")
@simulated(slots=200)
async def test_a_lost_host_that_was_two_thirds_busy_costs_no_replay(c):
    c.hosts["host-0"]._rt.budget._measure = AsyncMock()
    c.hosts["host-0"]._rt.budget.gauge = Gauge(load=0.67)
    await open_crews(c, ids_on(c, "host-0", 3))
    await asyncio.sleep(20)
    c.kill("host-0")
    await asyncio.sleep(3)
    assert not c.counters()["entries_replayed"]


@known("a host begins with a full weight, and needs four seconds of lag to halve it")
@simulated(hosts=3, shards=66)
async def test_a_starved_host_that_restarts_takes_no_full_share(c):
    most = 0
    with starved(c, ["host-0"], when=c.running.__contains__):
        await asyncio.sleep(40)
        c.kill("host-0")
        await asyncio.sleep(5)
        c.start("host-0")
        for _ in range(100):
            await asyncio.sleep(0.2)
            most = max(most, len(c.hosts["host-0"].shards))
    assert most <= 11


@known("each server that it comes to makes a suspect wait, from the start")
def test_a_model_call_that_has_lost_four_servers_is_sent_though_its_shard_keeps_moving():
    attempts, complete = [], Parrot.complete

    async def falling(self, completion):
        attempts.append(completion)
        if len(attempts) > 4:
            return await complete(self, completion)
        await asyncio.sleep(2)
        result = failed("EngineDown", "it stopped answering", Retry.FREE)
        result.suspicion = Suspicion(crashes=1)
        return result

    async def main():
        async with first_cell(shards=2) as c:
            await add(c, 1)
            await (await c.user.open("talker")).send("hello")
            await reach(lambda: len(attempts) == 4)
            await asyncio.sleep(3)
            for move in range(12):
                await set_plan(c, (move % 2,) * 2)
                await asyncio.sleep(10)

    with patch.object(Parrot, "complete", falling):
        sim.run(main())
    assert len(attempts) > 4


@known("a binding lasts its turn, and the default policy ends none for a sandbox's load")
@simulated(slots=4)
async def test_methods_do_not_queue_for_minutes_beside_a_sandbox_that_has_returned(c):
    @c.app.stateful
    class Suite:
        async def run(self, seconds: float) -> None:
            c.runs[seconds] += 1
            await asyncio.sleep(seconds)

    @c.app.agent
    async def tester() -> None:
        await Suite().run(0)
        await asyncio.sleep(25)
        await asyncio.gather(*(Suite().run(200) for _ in range(3)))

    await c.fault("kill", "node", list(c.running), 0.5)
    await c.stop("instances-1")
    await asyncio.gather(*(c.user.open("tester") for _ in range(2)))
    await reach(lambda: c.runs[0] == 2)
    c.start("instances-1")
    await asyncio.sleep(120)
    assert c.runs[200] == 6
