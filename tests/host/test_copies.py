"""A copy never changes an outcome. Each rule is also broken, to show that its test can fail."""

import asyncio
from collections import Counter

import pytest

import stoker
from stoker.host.core import copies
from stoker.host.shards import archiving, manager
from stoker.host.standby import choice, feeder, follower
from tests.host.rig import noise, reach, reach_state, simulated
from tests.host.test_changed_code import release
from tests.host.test_premises import ORDERS, Order
from tests.host.test_shipping import deploy
from tests.sim.copies import checking_copies


class Findings(Counter):
    def expect(self, kind, _, got, expected):
        self[kind] += got != expected


@pytest.fixture(autouse=True)
def findings(monkeypatch):
    """Every working session gets a copy."""
    monkeypatch.setattr(choice, "DEAR_S", 0)
    with checking_copies(found := Findings()):
        yield found


def owner(c):
    return next(name for name, host in c.hosts.items() if host.shards)


def standby(c):
    return next(name for name, host in c.hosts.items() if not host.shards)


async def lose_the_owner(c):
    heir = c.hosts[standby(c)]
    c.kill(owner(c))
    await reach(lambda: heir.shards and not heir.shards[0].recovering)


@pytest.mark.parametrize("is_broken", [False, True])
@simulated(shards=1)
async def test_a_step_waits_for_its_owners_decision(c, monkeypatch, is_broken):
    if is_broken:
        monkeypatch.setattr(feeder, "_unrun", lambda _: {})

    @c.app.agent
    async def clerk() -> None:
        ids = []
        while True:
            ids.append((await stoker.receive(Order)).id)
            stoker.emit(ids)
            await asyncio.sleep(0.33)

    await deploy(c, c.app)
    c.weather.commit_s, session = 0.05, await c.user.open("clerk")
    for _ in range(40):
        await session.send({})
    for _ in range(500):
        await asyncio.sleep(0.02)
        ORDERS[0] += 1
    await lose_the_owner(c)
    ORDERS[0] = 0
    seen = [(await session.next_event()).value for _ in range(40)]
    assert all(each == seen[-1][: len(each)] for each in seen) and len({*seen[-1]}) > 10
    assert c.counters()["copies_failed"] == is_broken != c.counters()["agents_from_copies"]


@pytest.mark.parametrize("is_broken", [False, True])
@simulated(shards=1)
async def test_a_copy_that_lacks_compacted_records_is_not_used(c, monkeypatch, findings, is_broken):
    if is_broken:
        monkeypatch.setattr(follower, "_joins_the_log", lambda *_: True)
    session = await c.user.open("grind", {"label": "g", "steps": 6, "size": 10})
    await asyncio.sleep(8.5)
    with c.network.cut([owner(c)], [standby(c)]):
        await asyncio.sleep(1.7)  # The second step ends.
        managers = c.hosts[owner(c)]._owned_shards.managers
        await reach(managers[0].compact_soon(), within_s=0.5)
        await lose_the_owner(c)
    assert (c.counters()["copies_wasted"], findings["wrong_copy"]) == (not is_broken, is_broken)
    if not is_broken:
        await session.result()
        assert set(c.runs.values()) == {1}


@pytest.mark.parametrize("is_broken", [False, True])
@simulated(shards=1)
async def test_a_copy_follows_its_session_as_events_are_sealed(c, monkeypatch, findings, is_broken):
    monkeypatch.setattr(archiving, "DUE_BYTES", 1)
    monkeypatch.setattr(manager, "COMPACT_EVERY_S", 8)
    if is_broken:
        monkeypatch.setattr(feeder, "segments_of", lambda _: [])
        monkeypatch.setattr(follower, "segments_of", lambda _: [])

    @c.app.agent
    async def diary(day: int = 0) -> None:
        stoker.emit(noise(day, 20_000))
        await asyncio.sleep(1)
        if day < 20:
            stoker.restart(day + 1)
        for _ in range(60):
            await asyncio.sleep(1)

    await deploy(c, c.app)
    session = await c.user.open("diary")
    await asyncio.sleep(40)
    assert c.hosts[owner(c)].shards[0].sessions[session.id].row.old_events
    await lose_the_owner(c)
    assert (c.counters()["copies_used"], findings["wrong_copy"]) == (1, is_broken)
    if not is_broken:
        await session.result()
        assert [it.value async for it in session.events(after=0)] == [
            noise(day, 20_000) for day in range(21)
        ]


@pytest.mark.parametrize("is_broken", [False, True])
@simulated(shards=1)
async def test_new_code_on_the_heir_is_judged_as_in_any_replay(c, monkeypatch, is_broken):
    if is_broken:
        take_over = copies.take_over

        def without_its_trial(tree, new, outbox):
            new.start = copies._open_ended(new.start)
            return take_over(tree, new, outbox)

        monkeypatch.setattr(copies, "take_over", without_its_trial)
    await deploy(c, release())
    session = await c.user.open("parent")
    await deploy(c, release("in a child"), only=[standby(c)])
    assert (await session.status()).state == "working" and c.counters()["copies_made"]
    await c.hosts[owner(c)].drain()
    await reach_state(session, "failed" if is_broken else "parked", within_s=5)
    assert c.counters()["agents_from_copies"] == 2
    if not is_broken:
        await deploy(c, release())
        assert await session.result() == 60


@pytest.mark.parametrize("is_broken", [False, True])
@simulated(shards=1)
async def test_an_agent_whose_start_has_changed_is_replayed(c, monkeypatch, is_broken):
    """A park moves its timeouts. The copy is left unaware of it here, as if by an oversight."""
    monkeypatch.setattr(copies, "_CHANGE_EVERY_START", ())
    if is_broken:
        monkeypatch.setattr(copies, "inputs", lambda *_: None)
    session = await c.user.open("grind", {"label": "g", "steps": 6, "size": 10})
    await asyncio.sleep(7)
    runtime = c.hosts[owner(c)]._rt
    runtime.shards[0].log.append((session.id, copies.Stood(runtime.wall() - 9, True)), 99)
    runtime.shards[0].log.append((session.id, copies.Stood(runtime.wall(), False)), 99)
    runtime.shards[0].sessions[session.id].unsettled += 2
    runtime.shards[0].sessions[session.id].unsettled_bytes += 2 * 99
    await asyncio.sleep(1)
    await lose_the_owner(c)
    await session.result()
    assert (c.counters()["copies_used"], c.counters()["agents_from_copies"]) == (1, is_broken)


@simulated(shards=1)
async def test_an_agent_that_strays_on_the_standby_disturbs_nothing(c):
    @c.app.tool
    async def pause(is_replaying: bool) -> None:
        await asyncio.sleep(1)

    @c.app.agent
    async def moody() -> int:
        for _ in range(10):
            await pause(stoker.info().replaying)
        return 1

    await deploy(c, c.app)
    assert await (await c.user.open("moody")).result() == 1
    assert c.counters()["copies_failed"] == c.counters()["copies_sent"] == 1


@pytest.mark.parametrize("seed", range(3))
@simulated(shards=1)
async def test_copies_keep_up_while_updates_are_lost_repeated_and_reordered(c, findings, seed):
    session = await c.user.open("crew", {"label": "c", "lanes": [[(4, 3)]] * 3, "size": 300_000})
    c.weather.loss = c.weather.duplication = c.weather.reordering = 0.1
    await asyncio.sleep(33)
    c.weather.loss = c.weather.duplication = c.weather.reordering = 0
    await asyncio.sleep(1)
    await lose_the_owner(c)
    assert c.counters()["copies_sent"] == 1 and not findings["wrong_copy"]
    await session.result()
