"""Nodes that missed a deploy, and nodes that have been removed for good."""

import asyncio

import pytest
from msgspec.structs import replace

from stoker.config import InstanceConfig
from stoker.errors import ConfigError
from stoker.ledger.memory import MemoryLedger
from stoker.membership import EnrolledNode, Membership
from tests.host.rig import crash_hosts, make_app, reach, simulated, turn
from tests.host.test_deploys import drain


async def deploy(c, but):
    c.app = make_app(c.runs, "2", [c.app])
    for name in reversed([name for name in c.running if name != but]):
        await c.fault("kill", "host", [name], 0.3)
        await asyncio.sleep(3)


def warnings(c):
    return [text for host in c.hosts.values() for text in host.stats().warnings]


@pytest.mark.parametrize("late", ["instances-1", "host-1"])
@simulated()
async def test_a_node_that_missed_a_deploy_gets_no_work_of_the_new_version(c, late):
    old = await c.user.open("talker", {})
    c.pause(late)
    await deploy(c, but=late)
    await asyncio.sleep(70)
    talkers = [await c.user.open("talker", {}) for _ in range(12)]
    counters = [await c.user.open("counter", {"seconds": 0}) for _ in range(12)]
    c.resume(late)
    await asyncio.sleep(10)
    async with asyncio.timeout(60):
        assert (await turn(old, "a")).endswith("@1")
        assert {(await turn(s, "a"))[-2:] for s in talkers} == {"@2"}
        assert [await turn(s, 1) for s in counters] == [1] * 12
    await c.fault("kill", "host", [late], 0.3)
    await reach(lambda: all(len(host.shards) == 2 for host in c.hosts.values()))


@simulated()
async def test_calls_wait_for_a_sandbox_with_their_version_and_the_status_says_so(c):
    c.pause("instances-1")
    await deploy(c, but="instances-1")
    await asyncio.sleep(70)
    fans = [await c.user.open("fan", {"width": 40, "seconds": 2}) for _ in range(4)]
    c.resume("instances-1")
    await asyncio.sleep(5)
    c.kill("instances-0")
    await reach(lambda: any("sandbox that has version '2'" in text for text in warnings(c)))
    c.start("instances-0")
    assert [await s.result() for s in fans] == [[f"{n}@2" for n in range(40)]] * 4
    assert not c.counters()["retries_free"]


@pytest.mark.parametrize("removed", ["instances-1", "host-1"])
@simulated()
async def test_a_removed_node_does_not_bring_the_old_version_back(c, removed):
    c.kill(removed)
    await deploy(c, but=None)
    await asyncio.sleep(70)
    await crash_hosts(c)
    for _ in range(3):
        assert (await (await c.user.open("talker", {})).status()).version == "2"
        await asyncio.sleep(1)


@pytest.mark.parametrize("inherited", ["address", "instances"])
@simulated()
async def test_a_new_node_serves_with_what_a_removed_one_had(c, inherited):
    removed = c.config.nodes.pop()
    for name in "instances-0", removed.name:
        c.kill(name)
    others = [InstanceConfig(name="model-new", pool="model"), InstanceConfig(name="box-new")]
    own = {"instances": others} if inherited == "address" else {"address": "elsewhere:1"}
    c.config.nodes.append(replace(removed, name="a-successor", **own))
    c.start("a-successor")
    async with asyncio.timeout(60):
        assert (await turn(await c.user.open("talker", {}), "a")).endswith("a@1")


@simulated()
async def test_during_a_deploy_new_sessions_run_the_version_that_it_replaces(c):
    first = c.app
    c.kill("instances-1")
    await deploy(c, but=None)
    c.app = make_app(c.runs, "3", [first, c.app])
    await crash_hosts(c)
    assert (await (await c.user.open("talker", {})).status()).version == "2"


async def test_a_node_whose_name_has_been_started_again_stops(until):
    ledger = MemoryLedger()

    def start(incarnation):
        member = EnrolledNode("node", "host", f"{incarnation}:1", incarnation)
        membership = Membership(ledger, incarnation)
        return membership, asyncio.create_task(membership.keep(lambda: member))

    membership, frozen = start("first")
    await until(lambda: membership.members)
    _, successor = start("second")
    with pytest.raises(ConfigError, match="started again, at second:1"):
        await asyncio.wait_for(frozen, 30)
    assert not successor.done()
    successor.cancel()


@simulated()
async def test_the_entries_of_nodes_that_are_still_starting_do_not_choose_the_version(c):
    for name in list(c.running):
        c.kill(name)
    c.app = make_app(c.runs, "2", [c.app])
    for name in "host-0", "host-1":
        c.start(name)
    assert (await (await c.user.open("talker", {})).status()).version == "2"


@simulated()
async def test_an_outdated_host_gives_way_although_the_other_has_restarted(c):
    c.pause("host-1")
    await deploy(c, but="host-1")
    await asyncio.sleep(70)
    for _ in range(4):
        session = await c.user.open("talker", {})
        c.resume("host-1")
        await c.fault("kill", "host", ["host-0"], 5)
        await asyncio.sleep(10)
        assert (await session.status()).state == "waiting"
        await session.close()
        c.pause("host-1")
        await asyncio.sleep(70)


async def miss_a_deploy(c, keep_previous):
    """Returns sessions of the new version, which wait, beside a host that has only the old."""
    old, new = c.app, make_app(c.runs, "2", [c.app] if keep_previous else [])
    c.kill("host-2")
    c.app = new
    for name in reversed(list(c.running)):
        await c.fault("kill", "host", [name], 0.3)
        await asyncio.sleep(3)
    await asyncio.sleep(70)
    sessions = [await c.user.open("talker", {}) for _ in range(12)]
    start(c, "host-2", old)
    return sessions, old


def start(c, name, app):
    newest, c.app = c.app, app
    c.start(name)
    c.app = newest


@pytest.mark.parametrize("keep_previous", [False, True])
@pytest.mark.parametrize("killed", [[], ["host-0"], ["host-0", "host-1", "host-2"]])
@simulated(hosts=3, shards=6)
async def test_no_session_is_ever_parked_on_a_host_that_missed_a_deploy(c, keep_previous, killed):
    sessions, old = await miss_a_deploy(c, keep_previous)
    watching = [asyncio.create_task(session.result()) for session in sessions]
    await asyncio.sleep(5)
    for name in killed:
        c.kill(name)
    for name in reversed(killed):
        start(c, name, old if name == "host-2" else c.app)
        await asyncio.sleep(10)
    sessions += [await c.user.open("talker", {}) for _ in range(6 * (not keep_previous))]
    async with asyncio.timeout(60):
        assert {(await turn(session, "a"))[-2:] for session in sessions} == {"@2"}
    assert not any(task.done() for task in watching)
    assert not c.hosts["host-2"].shards
    for task in watching:
        task.cancel()


@pytest.mark.parametrize("rest", ["rolled back", "gone"])
@simulated(hosts=3, shards=6)
async def test_a_rollback_is_served(c, rest):
    _, c.app = await miss_a_deploy(c, keep_previous=True)
    for name in [name for name in c.running if name != "host-2"]:
        c.kill(name)
        if rest == "rolled back" or not name.startswith("host"):
            c.start(name)
    await asyncio.sleep(2)
    await reach(lambda: all(h.ready for h in c.hosts.values()), 5 if rest == "rolled back" else 65)
    assert (await turn(await c.user.open("talker", {}), "a")).endswith("@1")


async def restart_all_on(c, app):
    c.app = app
    for name in reversed(list(c.running)):
        await c.fault("kill", "host", [name], 0.3)
        await asyncio.sleep(3)


@simulated(hosts=3, shards=6)
async def test_a_version_that_was_rolled_back_can_be_adopted_again(c):
    old = c.app
    await restart_all_on(c, make_app(c.runs, "2", [old]))
    await asyncio.sleep(70)
    await restart_all_on(c, old)
    await asyncio.sleep(70)
    sessions, _ = await miss_a_deploy(c, keep_previous=True)
    await asyncio.sleep(10)
    assert not c.hosts["host-2"].shards
    assert {(await session.status()).state for session in sessions} == {"waiting"}


@pytest.mark.parametrize("drained", [False, True])
@simulated(hosts=3, shards=6)
async def test_a_retired_hosts_last_beat_delays_a_rollback_at_most_once(c, drained):
    old = c.app
    await restart_all_on(c, make_app(c.runs, "2", [old]))
    await asyncio.sleep(70)
    if drained:
        await drain(c, "host-2")
    c.kill("host-2")
    await restart_all_on(c, old)
    await asyncio.sleep(0 if drained else 70)
    for _ in range(2):
        async with asyncio.timeout(5):
            assert (await turn(await c.user.open("talker", {}), "a")).endswith("@1")
        await c.fault("kill", "host", ["host-0", "host-1"], 0.3)


@simulated()
async def test_the_only_host_that_had_a_deploy_remembers_it_through_a_restart(c):
    old = c.app
    c.kill("host-1")
    await restart_all_on(c, make_app(c.runs, "2", [old]))
    await asyncio.sleep(70)
    sessions = [await c.user.open("talker", {}) for _ in range(12)]
    await c.fault("kill", "host", ["host-0"], 0.3)
    await asyncio.sleep(0.1)
    start(c, "host-1", old)
    await asyncio.sleep(10)
    assert not c.hosts["host-1"].shards
    assert {(await session.status()).state for session in sessions} == {"waiting"}


@pytest.mark.parametrize("how", ["drain", "stop"])
@simulated(hosts=2)
async def test_the_last_host_of_a_rollback_drains_at_once(c, how):
    old = c.app
    await restart_all_on(c, make_app(c.runs, "2", [old]))
    await asyncio.sleep(70)
    c.app = old
    for _ in range(2):
        await c.fault("kill", "host", ["host-0"], 0.3)
        await asyncio.sleep(5)
    assert not c.hosts["host-0"].shards
    async with asyncio.timeout(3):
        await (c.user.drain if how == "drain" else c.stop)("host-1")
        await reach(lambda: len(c.hosts["host-0"].shards) == c.config.shards)
