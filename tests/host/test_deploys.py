"""New code, parked sessions, drains and takeovers."""

import asyncio

import pytest

from tests.host.rig import crash_hosts, make_app, reach, reach_state, simulated, turn


async def drain(c, name):
    async def empty():
        return not await c.user.drain(name)

    await reach(empty, within_s=120)


@simulated()
async def test_a_session_that_strays_parks_keeps_its_messages_and_resumes(c):
    s, neighbour = await c.user.open("fickle", {}), await c.user.open("mirror", {})
    await reach_state(s, "waiting")
    c.runs["mood"] = 1
    await crash_hosts(c)
    await reach_state(s, "parked")
    assert "tool work with other arguments" in (await s.status()).error.message
    await s.send("kept")
    assert (await s.resume()).state == "parked" and await turn(neighbour, 1) == 1
    await asyncio.sleep(200)
    assert (await s.status()).state == "parked"
    c.runs["mood"] = 0
    await s.resume()
    assert await s.result() == ["mood 0@1", "kept"]
    assert not c.runs["began mood 1"]


@simulated()
async def test_an_agent_that_blocked_runs_again_only_when_resumed(c):
    s = await c.user.open("blocker", {})
    await reach_state(s, "parked")
    for pause_s in (0, 200):
        await asyncio.sleep(pause_s)
        await s.send("does not wake it")
        await crash_hosts(c)
        assert "blocked its host" in (await s.status()).error.message
    assert c.runs["blocked"] == 1
    c.runs["fixed"] = 1
    await s.resume()
    await crash_hosts(c)
    assert await s.result() == "after@1"


@simulated()
async def test_an_evicted_parked_session_can_be_resumed_or_cancelled(c):
    sessions = [await c.user.open("fickle", {}) for _ in range(2)]
    await reach(lambda: c.runs["ended mood 0"] == 2)
    await asyncio.sleep(1)
    c.runs["mood"] = 1
    await crash_hosts(c)
    await reach(lambda: c.counters()["sessions_evicted"] == 2, within_s=300)
    assert "strayed" in (await sessions[0].status()).error.message
    await sessions[1].cancel()
    await reach_state(sessions[1], "cancelled")
    c.runs["mood"] = 0
    await sessions[0].resume()
    await sessions[0].send("back")
    assert await sessions[0].result() == ["mood 0@1", "back"]


@simulated()
async def test_a_session_whose_version_is_gone_parks_until_it_is_back(c):
    s, old = await c.user.open("talker", {}), c.app
    await turn(s, "a")
    c.app = make_app(c.runs, "2")
    await crash_hosts(c)
    await s.send("b")
    assert "previous=" in (await s.status()).error.message
    c.app = make_app(c.runs, "2", [old])
    await crash_hosts(c)
    assert (await s.next_event()).value == "4:b@1"


@simulated()
async def test_a_rolling_deploy_fails_no_turn_and_keeps_sessions_on_their_version(c):
    versions, deploying = [], True

    async def user(n):
        s = await c.user.open("talker", {})
        version = (await s.status()).version
        versions.append(version)
        while True:
            assert (await turn(s, str(n))).endswith(f":{n}@{version}")
            if not deploying:
                return
            await asyncio.sleep(0.5)

    async with asyncio.TaskGroup() as users:
        c.app = make_app(c.runs, "2", [c.app])
        for n, name in enumerate(list(c.running)):
            users.create_task(user(n))
            await asyncio.sleep(1)
            await c.fault("kill", "host", [name], 0.3)
            await asyncio.sleep(3)
        users.create_task(user(99))
        await asyncio.sleep(3)
        deploying = False
    assert (versions[0], versions[-1]) == ("1", "2")


@simulated()
async def test_running_tools_survive_their_hosts_and_do_not_run_again(c):
    s = await c.user.open("fan", {"width": 8, "seconds": 90})
    await reach(lambda: len(c.runs) == 8)
    for _ in range(3):
        await asyncio.sleep(10)
        await crash_hosts(c)
    assert await s.result() == [f"{n}@1" for n in range(8)]
    assert set(c.runs.values()) == {1}


@simulated()
async def test_a_fan_out_of_a_thousand_keeps_its_order_through_a_takeover(c):
    s = await c.user.open("fan", {"width": 1000, "seconds": 0.1})
    await reach(lambda: c.runs["ended 300"])
    await crash_hosts(c)
    assert await s.result() == [f"{n}@1" for n in range(1000)]
    assert set(c.runs.values()) == {1}


@pytest.mark.parametrize("name", ["host-0", "instances-0", "box-1", "model-0"])
@simulated()
async def test_a_drained_node_can_be_stopped_with_nothing_lost_or_repeated(c, name):
    async def count(s):
        return [await turn(s, 1) for _ in range(20)]

    async def talk(n):
        s = await c.user.open("talker", {})
        return [await turn(s, f"{n}.{k}") for k in range(20)]

    counters = [await c.user.open("counter", {"seconds": 0.5}) for _ in range(6)]
    load = asyncio.gather(*map(count, counters), *map(talk, range(6)))
    await asyncio.sleep(2)
    await drain(c, name)
    c.kill(name)
    answers = await load
    assert answers[:6] == [list(range(1, 21))] * 6
    assert answers[6:] == [[f"{2 + 2 * k}:{n}.{k}@1" for k in range(20)] for n in range(6)]
    assert set(c.runs.values()) == {1}
    assert not c.counters()["revocations"] and not c.counters()["resent"]


@simulated()
async def test_every_session_is_listed_once_in_or_out_of_memory(c, monkeypatch):
    monkeypatch.setattr("stoker.client.asynchronous.PAGE_SESSIONS_MAX", 7)
    ids = [f"s{n:02}" for n in range(30)]
    for id in ids[:15]:
        await c.user.open("mirror", {}, id=id)
    await asyncio.sleep(200)
    for id in ids[15:]:
        await c.user.open("mirror", {}, id=id)
    assert [status.id for status in await c.user.list()] == ids


@simulated()
async def test_a_host_takes_no_shard_until_its_workers_have_loaded_the_app(c):
    c.kill("host-1")
    await reach(lambda: len(c.hosts["host-0"].shards) == 4)
    c.start("host-1")
    executor = c.hosts["host-1"]._rt.executor
    executor.ready = False
    await asyncio.sleep(10)
    assert len(c.hosts["host-0"].shards) == 4
    executor.ready = True
    await reach(lambda: len(c.hosts["host-1"].shards) == 2)
