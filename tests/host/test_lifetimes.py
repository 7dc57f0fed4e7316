"""Sessions that live through many compactions, evictions and expiries while nodes fail at
random."""

import asyncio
import os
from random import Random

import pytest

import stoker
from tests.host.rig import crash_hosts, noise, reach, reach_state, simulated, stored, turn

SEEDS = range(int(os.environ.get("STOKER_LIFETIME_SEEDS", "6")))
DURATION_S = 240


async def troubles(c, rng):
    while True:
        await asyncio.sleep(rng.uniform(0, 16))
        hosts, for_s = list(c.hosts), rng.choice((0.2, 1.5, 6))
        match rng.randrange(5):
            case 0:
                await c.fault("kill", "host", hosts, for_s)
            case 1:
                await c.fault("kill", "ledger", [], for_s, count=rng.choice((1, 2)))
            case 2:
                await c.fault("kill", "sandbox", [f"instances-{rng.randrange(2)}"], for_s)
            case _:
                how = rng.choice(("kill", "pause", "isolate", "mute"))
                await c.fault(how, "host", [rng.choice(hosts)], for_s)


async def live_once(c, rng, id):
    """One session from its opening to its end, with every event checked."""
    agent, args = rng.choice(
        [
            ("talker", {"shed": False}),
            ("talker", {"shed": True}),
            ("counter", {"size": rng.choice((0, 500_000))}),
            ("impatient", {"patience_s": rng.choice((0.5, 9))}),
            ("mirror", {}),
        ]
    )
    s, expected = await c.user.open(agent, args, id=id), []
    for n in range(rng.randrange(8)):
        await asyncio.sleep(rng.choice((0, 0, 0.5, 4, 12)))
        if agent == "talker":
            message, answer = str(n), f"{2 if args['shed'] else 2 + 2 * n}:{n}@1"
        elif agent == "counter":
            message, answer = 1, n + 1
        else:
            message = answer = noise(f"{id}{n}", rng.choice((10, 10, 900_000)))
        await s.send(message)
        expected.append(answer)
        if rng.random() < 0.5:
            while s.cursor < len(expected):
                await s.next_event()
    again = c.user.session(id)
    assert [(await again.next_event()).value for _ in expected] == expected
    ending = rng.choice(("cancelled", "closed"))
    await (s.cancel() if ending == "cancelled" else s.close())
    await reach_state(s, ending)
    assert (await s.status()).events == len(expected)


@pytest.mark.parametrize("seed", SEEDS)
@simulated(retention_s=40)
async def test_no_event_is_lost_and_nothing_is_left_behind(c, monkeypatch, seed):
    monkeypatch.setattr("stoker.host.shards.manager.COMPACT_EVERY_S", 2.0)
    monkeypatch.setattr("stoker.host.shards.manager.EVICT_AFTER_S", 1.0)
    c.weather.ledger_timeouts = 0.01
    end = c.wall() + DURATION_S

    async def user(number):
        rng, count = Random(f"{seed}/{number}"), 0
        while c.wall() < end:
            count += 1
            await live_once(c, rng, f"u{number}-{count}")

    trouble = asyncio.create_task(troubles(c, Random(seed)))
    await asyncio.gather(*map(user, range(6)))
    trouble.cancel()
    await reach(lambda: not stored(c), within_s=120)
    counters = c.counters()
    assert all(counters[name] for name in ("sessions_loaded", "sessions_expired", "takeovers"))
    assert not counters["parked"]


@simulated(retention_s=400, idle_expiry_s=400)
async def test_time_without_a_ledger_expires_nothing(c):
    done, waiting = await c.user.open("once", {}), await c.user.open("mirror", {})
    await asyncio.sleep(200)
    await c.fault("kill", "ledger", [], 1000, count=2)
    await asyncio.sleep(100)
    assert await done.result() == "once@1"
    assert await turn(waiting, "still here") == "still here"


@simulated(hosts=1, idle_expiry_s=400)
async def test_a_session_is_not_idle_until_its_agent_has_read_the_message_that_it_holds(c):
    @c.app.agent
    async def slow_reader(passes_it_on: bool) -> None:
        while True:
            await asyncio.wait([message := stoker.receive(str)])
            await asyncio.sleep(1500)
            await stoker.emit(message if passes_it_on else await message)

    for passes_it_on in (False, True):
        await crash_hosts(c)
        session = await c.user.open("slow_reader", {"passes_it_on": passes_it_on})
        await session.send("a")
        await asyncio.sleep(300)
        await crash_hosts(c)
        await asyncio.sleep(1000)
        status = await session.status()
        assert (status.state, status.unread) == ("waiting", 1)
        assert (await session.next_event()).value == "a"
        await asyncio.sleep(1000)
        status = await session.status()
        assert (status.state, status.unread) == ("closed", 0)
