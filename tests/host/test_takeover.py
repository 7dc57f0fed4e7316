"""A new owner resumes a shard's sessions one by one. Here each takes it a second."""

import asyncio
import gc
import weakref

import pytest

from stoker.client import AsyncSession
from stoker.errors import NotFound, Unavailable
from stoker.host.shards.recovery import Replayer
from stoker.host.storage.reader import SessionReader
from stoker.host.storage.stored import Stored
from stoker.protocol import requests as rq
from stoker.protocol.sharding import shard_of
from tests.host.rig import reach, reach_state, simulated, turn

COUNT = 12
one_shard = simulated(shards=1, hosts=2, policy="blind")


@pytest.fixture(autouse=True)
def resumed(monkeypatch):
    """The ids of the sessions that have been replayed, and when."""
    times, resume = {}, Replayer._resume

    def noting(self, shard, id):
        times[id] = asyncio.get_running_loop().time()
        return resume(self, shard, id)

    monkeypatch.setattr(Replayer, "_resume", noting)
    monkeypatch.setattr("stoker.host.shards.recovery.SLICE_BYTES", 10_000)
    monkeypatch.setattr("stoker.host.shards.recovery.SLICE_GAP_S", 1.0)
    monkeypatch.setattr("stoker.host.shards.contents.RECORD_BYTES", 0)
    return times


async def open_working(c, seconds=100, count=COUNT):
    arguments = ({"label": f"s{n:02}", "seconds": seconds} for n in range(count))
    return [await c.user.open("once", each, id=each["label"]) for each in arguments]


async def take_over(c):
    """Returns the new owner and its shard, once that has been read."""
    owner = next(name for name, host in c.hosts.items() if host._rt.shards)
    c.kill(owner)
    (heir,) = c.hosts.values()
    await reach(lambda: heir._rt.shards and heir._rt.shards[0].backlog.known)
    return heir, heir._rt.shards[0]


def bodies_ran_once(c):
    return {count for name, count in c.runs.items() if name.startswith(("began", "ended"))} == {1}


@one_shard
async def test_a_session_with_a_result_goes_on_before_the_others_have_replayed(c, resumed):
    running = await open_working(c)
    ready = await c.user.open("once", {"label": "z" * 500, "seconds": 0.5}, id="z")
    _, shard = await take_over(c)
    await reach(lambda: "z" in shard.sessions and shard.sessions["z"].state == "done")
    assert list(resumed) == ["z"] and len(shard.backlog.sessions) == COUNT
    assert await ready.result() == "z" * 500 + "@1"
    assert [await s.result() for s in running] == [f"{s.id}@1" for s in running]
    assert bodies_ran_once(c)


@pytest.mark.parametrize("seconds", [0.5, 4, 9, 100])
@one_shard
async def test_steps_are_kept_for_sessions_that_are_still_to_replay(c, seconds):
    """The rounds of `Sync` go on meanwhile, and must neither drop a step nor send it again."""
    sessions = await open_working(c, seconds)
    await take_over(c)
    assert [await s.result() for s in sessions] == [f"{s.id}@1" for s in sessions]
    assert bodies_ran_once(c) and not c.counters()["resent"]


@one_shard
async def test_a_request_hurries_its_session_and_a_long_poll_does_not(c, resumed):
    sessions = await open_working(c)
    generation = (await sessions[-2].status()).generation
    heir, shard = await take_over(c)
    long_poll = rq.ReadEvents(sessions[-2].id, None, 0, 50, generation=generation)
    poll = asyncio.create_task(heir.ask(long_poll))
    status = await heir.ask(rq.Describe(sessions[-1].id, None))
    assert (status.state, status.pending) == ("working", 1)
    assert sessions[-1].id in list(resumed)[:2] and sessions[-2].id in shard.backlog
    page = await heir.ask(rq.ReadEvents(sessions[-3].id, None, 0, 2))
    assert page.status.pending == 1 and len(resumed) <= 5
    assert (await poll).status.pending == 1


@one_shard
async def test_idle_and_new_sessions_are_served_meanwhile_and_idle_ones_not_replayed(c, resumed):
    idle = [await c.user.open("mirror", id=f"idle-{n}") for n in range(3)]
    await asyncio.sleep(200)
    await open_working(c)
    heir, shard = await take_over(c)
    assert await turn(idle[0], 7) == 7
    assert await (await c.user.open("once", {"label": "new"})).result() == "new@1"
    with pytest.raises(NotFound):
        await heir.ask(rq.Describe("nobody", None))
    assert shard.recovering and shard.state.live == COUNT + 3
    await reach(lambda: not shard.recovering)
    assert set(shard.rows) == {"idle-1", "idle-2"} and len(resumed) == COUNT


@one_shard
async def test_no_reply_shows_a_session_or_a_shard_in_part(c):
    await open_working(c)
    counter = await c.user.open("counter", id="z")
    await asyncio.sleep(70)  # so that its row is older than its log
    assert await turn(counter, 5) == 5
    heir, shard = await take_over(c)
    assert not (await heir.ask(rq.ListSessions())).complete
    assert heir.stats().sessions == {}
    status = await heir.ask(rq.Open("z", "default", "counter", b"{}"))
    assert (status.state, status.events) == ("waiting", 1)
    assert await turn(counter, 1) == 6 and shard.recovering
    await reach(lambda: not shard.recovering)
    listed = await heir.ask(rq.ListSessions())
    assert listed.complete and len(listed.sessions) == COUNT + 1


@one_shard
async def test_a_cancelled_request_leaves_nothing_behind(c):
    sessions = await open_working(c)
    heir, shard = await take_over(c)
    requests = [rq.Cancel(sessions[-1].id, None), rq.ReadEvents(sessions[-2].id, None, 0, 50)]
    tasks = [asyncio.create_task(heir.ask(request)) for request in requests]
    await asyncio.sleep(0.01)
    assert len(shard.watchers) == 2
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    assert not shard.watchers
    assert await sessions[-1].result() == f"{sessions[-1].id}@1"
    assert not heir._owned_shards.takeovers.replayer._queue._places


@one_shard
async def test_a_second_takeover_in_the_middle_of_the_first_loses_nothing(c, resumed):
    names, sessions = list(c.hosts), await open_working(c, 6)
    await take_over(c)
    (heir,) = c.hosts
    await reach(lambda: len(resumed) == COUNT // 2)
    cancelling = asyncio.create_task(sessions[-1].close())
    c.kill(heir)
    c.start(next(name for name in names if name != heir))
    assert [await s.result() for s in sessions[:-1]] == [f"{s.id}@1" for s in sessions[:-1]]
    await cancelling
    await reach_state(sessions[-1], "closed")
    assert bodies_ran_once(c)


@one_shard
async def test_a_step_whose_holder_dies_meanwhile_is_sent_on_when_its_session_replays(c, resumed):
    sessions = await open_working(c)
    heir, shard = await take_over(c)
    await reach(lambda: resumed)
    c.kill("instances-0")
    await reach(lambda: not shard.recovering)
    holders = {step.instance for step in heir._rt.state.steps.values()}
    assert holders == {"box-1"} and max(c.runs.values()) == 2
    assert [await s.result() for s in sessions] == [f"{s.id}@1" for s in sessions]


@simulated(shards=8, hosts=2, policy="blind")
async def test_a_host_replays_one_slice_at_a_time_however_many_shards_it_takes(c, resumed):
    sessions = await open_working(c, count=24)
    taken = {s.id for s in sessions if shard_of(s.id, 8) in c.hosts["host-0"]._rt.shards}
    c.kill("host-0")
    await reach(lambda: resumed.keys() == taken)
    assert len(set(resumed.values())) == len(taken) > len({shard_of(id, 8) for id in taken}) > 1


@simulated(shards=64, hosts=1, policy="blind")
async def test_the_oldest_waiting_result_goes_first_whatever_its_shard_or_size(c, resumed):
    seconds = {f"s{n}": 1 + (5 * n) % COUNT for n in range(COUNT)}
    for id, each in seconds.items():
        await c.user.open("once", {"label": id * (99 - each), "seconds": each}, id=id)
    await c.fault("kill", "host", ["host-0"], 20)
    await reach(lambda: len(resumed) == COUNT)
    assert list(resumed) == sorted(seconds, key=seconds.get)


@pytest.mark.parametrize("wait", [AsyncSession.result, AsyncSession.next_event])
@simulated(shards=1, hosts=1, policy="blind")
async def test_clients_that_wait_for_their_sessions_leave_that_order_alone(c, resumed, wait):
    """The fault cuts their long polls, and they repeat them with no wait."""
    seconds, waits = {f"s{n}": 2 + (5 * n) % COUNT for n in range(COUNT)}, []
    for id, each in seconds.items():
        session = await c.user.open("once", {"label": id * (99 - each), "seconds": each}, id=id)
        waits.append(asyncio.create_task(wait(session)))
    await asyncio.sleep(1)
    await c.fault("kill", "host", ["host-0"], 20)
    await asyncio.gather(*waits, return_exceptions=True)
    assert list(resumed) == sorted(seconds, key=seconds.get)


async def open_crews(c, wait=lambda crew: None):
    """Each has three agents in their second steps, which end 3 s, 8 s and 100 s from now."""
    ids = [f"s{n}" for n in range(6)]
    crews = [
        await c.user.open("staggered", {"label": id, "ends": [4, 9, 101]}, id=id) for id in ids
    ]
    for crew in crews:
        wait(crew)
    await asyncio.sleep(1)
    await c.fault("kill", "host", ["host-0"], 3)
    (heir,) = c.hosts.values()
    await reach(lambda: c.counters()["replays_put_off"])
    return crews, heir, heir._rt.shards[0]


@simulated(shards=1, hosts=1, policy="blind")
async def test_an_agent_whose_step_still_runs_is_replayed_after_those_that_have_results(c):
    crews, _, shard = await open_crews(c)
    await reach(lambda: all(c.runs[f"ended {s.id}.{n} after"] for s in crews for n in (0, 1)))
    assert [len(shard.sessions[s.id].tree.dormant) for s in crews[:-1]] == [1] * 5
    await reach(lambda: not shard.recovering, within_s=len(crews) + 2)
    for crew in crews:
        assert await crew.result() == [f"{crew.id}.{n}@1" for n in range(3)]
    assert bodies_ran_once(c) and not c.counters()["resent"]


@simulated(shards=1, hosts=1, policy="blind")
async def test_such_an_agent_is_put_off_even_if_a_client_waits_for_its_session(c):
    results = []
    crews, _, shard = await open_crews(
        c, lambda it: results.append(asyncio.create_task(it.result()))
    )
    await reach(lambda: all(c.runs[f"ended {s.id}.{n} after"] for s in crews for n in (0, 1)))
    assert [len(shard.sessions[s.id].tree.dormant) for s in crews].count(1) >= len(crews) - 1
    assert await asyncio.gather(*results) == [[f"{s.id}.{n}@1" for n in range(3)] for s in crews]
    assert bodies_ran_once(c) and not c.counters()["resent"]


@simulated(shards=1, hosts=1, policy="blind")
async def test_a_request_has_all_of_a_sessions_agents_replayed(c):
    crews, heir, shard = await open_crews(c)
    (crew,) = [each for each in crews if each.id in shard.sessions]
    await heir.ask(rq.Cancel(crew.id, None))
    await reach_state(crew, "cancelled", within_s=2)
    await asyncio.sleep(120)
    assert not c.runs[f"ended {crew.id}.2"] and bodies_ran_once(c)


@one_shard
async def test_sessions_that_cannot_be_fetched_hold_up_no_other(c, resumed, monkeypatch):
    sessions = await open_working(c, seconds=5)
    away = {each.id for each in sessions[:-1]}

    async def failing(self, id, found):
        if id in away:
            raise Unavailable("no member answers")
        found.blobs = {"a blob": b""}

    monkeypatch.setattr(SessionReader, "fetch", failing)
    monkeypatch.setattr(Stored, "unread", property(lambda self: not self.blobs))
    monkeypatch.setattr("stoker.host.shards.recovery.READ_SESSIONS", 2)
    heir, _ = await take_over(c)
    with pytest.raises(Unavailable, match="no member answers"):
        await asyncio.wait_for(heir.ask(rq.Describe(sessions[0].id, None)), 3)
    await sessions[-1].result()
    assert list(resumed) == [sessions[-1].id]
    away.clear()
    assert [await s.result() for s in sessions] == [f"{s.id}@1" for s in sessions]
    assert bodies_ran_once(c)


@one_shard
async def test_a_lost_shards_records_are_freed_without_the_collector(c):
    await open_working(c)
    name, host = next(item for item in c.hosts.items() if item[1]._rt.shards)
    compactor = weakref.ref(host._owned_shards.managers[0]._compactor)
    gc.disable()
    try:
        await c.fault("pause", "host", [name], 5)
        await asyncio.sleep(5)
        assert compactor() is None
    finally:
        gc.enable()
