"""Sessions that work through many compactions, so that their records are partly in the log."""

import asyncio
from collections import Counter
from itertools import count
from random import Random
from zlib import crc32

import pytest

from stoker.host.storage import chunks
from stoker.host.storage.history import History, weight
from tests.host.rig import crash_hosts, noise, reach, reach_state, simulated, stored, stored_bytes

SIZE = 2000


def checksum(label, steps):
    total = 0
    for n in range(steps):
        total = crc32(noise(f"{label}/1/{n}", SIZE).encode(), total)
    return total


async def run_crew(c, label, lanes):
    s = await c.user.open("crew", {"label": label, "lanes": lanes, "size": SIZE})
    assert await s.result() == [
        sum(checksum(f"{label}.{number}.{n}", steps) for n, (steps, _) in enumerate(lane))
        for number, lane in enumerate(lanes)
    ]


def random_lanes(rng):
    def job():
        return rng.choice((1, 8, 30, 70)), rng.choice((1, 1, 2))

    return [[job() for _ in range(rng.randint(1, 4))] for _ in range(rng.randint(1, 5))]


@pytest.mark.parametrize("spilled", [False, True])
@pytest.mark.parametrize("seed", range(6))
@simulated(retention_s=40)
async def test_a_takeover_finds_every_step_of_a_partly_folded_session(
    c, monkeypatch, seed, spilled
):
    if spilled:
        monkeypatch.setattr("stoker.host.storage.log.SPILL_BYTES", SIZE // 2)
    kinds, pack, rng = Counter(), chunks.pack, Random(seed)

    def counting(value):
        kinds[isinstance(value, History)] += 1
        return pack(value)

    async def crashes():
        while True:
            await asyncio.sleep(rng.uniform(20, 260))
            await crash_hosts(c)

    monkeypatch.setattr(chunks, "pack", counting)
    crashing = asyncio.create_task(crashes())
    labels = (f"s{n}" for n in count())
    while not kinds[False]:  # Whether six sessions add to their chunks depends on their shards.
        await asyncio.gather(*(run_crew(c, next(labels), random_lanes(rng)) for _ in range(6)))
    crashing.cancel()
    assert kinds[True] and c.counters()["entries_replayed"]
    assert {runs for name, runs in c.runs.items() if name.startswith("began")} == {1}
    await reach(lambda: not stored(c), within_s=300)


@simulated(shards=1)
async def test_the_steps_of_agents_that_end_young_are_never_copied(c, monkeypatch):
    copied, pack = [], chunks.pack

    def counting(value):
        copied.append(value.size if isinstance(value, History) else sum(map(weight, value)))
        return pack(value)

    monkeypatch.setattr(chunks, "pack", counting)
    await run_crew(c, "s", [[(3, 1)] * 40] * 4)
    assert sum(copied) < 0.4 * (3 * 40 * 4 * SIZE)


@simulated(shards=1)
async def test_a_long_lived_agent_does_not_hold_the_log_for_ever(c):
    working = asyncio.create_task(run_crew(c, "s", [[(600, 1)]]))
    await asyncio.sleep(2900)
    assert len(stored(c, b"log/")) < 120 and stored_bytes(c) < 600 * SIZE
    await working


@simulated(shards=1, retention_s=1)
async def test_an_expired_session_is_not_brought_back_by_the_log(c):
    working = asyncio.create_task(run_crew(c, "s", [[(200, 1)]] * 4))
    await asyncio.sleep(400)
    ended = await c.user.open("once", {}, id="ended")
    await reach_state(ended, "done")
    await reach(lambda: c.counters()["sessions_expired"], within_s=500)
    await crash_hosts(c)
    again = await c.user.open("once", {"label": "again"}, id="ended")
    assert await again.result() == "again@1"
    await working
