"""Viewers of a conversation, while hosts are killed, paused and drained at random."""

import asyncio
from random import Random

import pytest

import stoker
from tests.live.rig import simulated


async def harass(c, rng):
    async def deploy(name):
        await c.stop(name)
        await asyncio.sleep(rng.uniform(0.1, 1))
        c.start(name)

    outages = []
    while True:
        await asyncio.sleep(rng.uniform(0.1, 2))
        if rng.random() < 0.3:
            outages.append(
                asyncio.create_task(c.fault("pause", "ledger-leader", [], rng.uniform(0.2, 2)))
            )
        names, fault = rng.sample(sorted(c.hosts), rng.choice([1, 1, 2])), rng.randrange(4)
        if fault < 2:
            await asyncio.gather(*map(deploy, names))
        else:
            await c.fault(("kill", "pause")[fault - 2], "host", names, rng.uniform(0.3, 3))


async def converse(c, rng, turns):
    """Returns the replies that the viewer lacked, or had wrong, when their event came."""
    session, wrong = await c.user.open("chat"), []
    items = c.client(timeout_s=600).session(session.id).stream()
    first = asyncio.ensure_future(anext(items))
    await asyncio.sleep(1)
    for turn in range(turns):
        counts = [[rng.choice([1, 4, 15, 40]) for _ in range(rng.randint(1, 3))] for _ in "abc"]
        await session.send(counts[: rng.randint(1, 3)])
        texts, item = {}, await (anext(items) if turn else first)
        while isinstance(item, stoker.Provisional):
            had = texts.get(item.future, "") if item.offset else ""
            assert item.offset == len(had)
            texts[item.future], item = had + item.text, await anext(items)
        wrong += [(turn, reply) for reply in item.value if reply not in texts.values()]
        wrong += [(turn, "shown", text) for text in texts.values() if text not in item.value]
        await asyncio.sleep(rng.uniform(0, 2))
    await items.aclose()
    return wrong


@pytest.mark.parametrize("seed", [100, 101, 108])
@simulated(hosts=4)
async def test_a_viewer_has_every_reply_whole_when_its_event_comes(c, seed):
    rng = Random(seed)
    talks = asyncio.gather(*(converse(c, Random(rng.random()), 8) for _ in range(24)))
    await asyncio.sleep(2)
    harassing = asyncio.create_task(harass(c, rng))
    try:
        assert not [reply for wrong in await talks for reply in wrong]
    finally:
        harassing.cancel()
