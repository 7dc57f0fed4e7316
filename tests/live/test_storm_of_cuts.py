"""Viewers, while shards go back and forth between hosts that are cut off and live on."""

import asyncio
from collections import Counter
from random import Random

import pytest

import stoker
from stoker.sim.ledger import LEDGER
from tests.live.rig import app, model, reply_to, simulated


@app.agent
async def speaker(name: str, counts: list[int]) -> dict[str, str]:
    said = {}
    for at, count in enumerate(counts):
        reply = model.chat().reply(f"{name}-{at}- {count}")
        said[reply.id] = (await reply).message["content"]
    return said


@app.agent
async def panel(name: str, quiet_s: float) -> None:
    counts = await stoker.receive(list[list[int]])
    said = await asyncio.gather(*(speaker(f"{name}.{n}", it) for n, it in enumerate(counts)))
    await asyncio.sleep(quiet_s)
    stoker.emit({future: text for each in said for future, text in each.items()})
    stoker.restart(name + "x", quiet_s)


async def harass(c, rng):
    hosts, cut = sorted(c.hosts), c.network.cut
    while True:
        await asyncio.sleep(rng.uniform(0.1, 4))
        (one, other), for_s = rng.sample(hosts, 2), rng.choice([0.3, 1.2, 2, 4, 12])
        match rng.randrange(9):
            case 0:
                with cut([one], [other]):
                    await asyncio.sleep(min(for_s, 2))
                    with cut([one], [LEDGER]):
                        await asyncio.sleep(for_s)
            case 1:
                with cut(None, ["client"]), cut([one], [LEDGER]):
                    await asyncio.sleep(min(for_s, 4))
            case 2:
                for manager in c.hosts[one]._owned_shards.managers.values():
                    manager.compact_soon()
            case 3:
                await c.fault("pause", "host", [one], for_s)
            case 4:
                await c.fault("kill", "host", [one], min(for_s, 2))
            case kind:
                with cut(hosts if kind == 5 else [one], [LEDGER]):
                    await asyncio.sleep(for_s)


async def watch(c, rng, name):
    quiet_s = rng.choice([0, 5, 45])
    session = await c.user.open("panel", {"name": name, "quiet_s": quiet_s})
    items = c.client(timeout_s=600).session(session.id).stream()
    first = asyncio.ensure_future(anext(items))
    await asyncio.sleep(1)
    for turn in range(2 if quiet_s > 10 else 6):
        sizes = [1, 4, 15, 60]
        await session.send([rng.choices(sizes, k=rng.randint(1, 3)) for _ in "abc"])
        texts, begun_again, item = {}, set(), await (anext(items) if turn else first)
        while isinstance(item, stoker.Provisional):
            if not item.offset and texts.pop(item.future, ""):
                begun_again.add(item.future)
            had = texts.get(item.future, "")
            assert item.offset == len(had)
            texts[item.future], item = had + item.text, await anext(items)
        assert texts == item.value
        runs = Counter(reply_to(prompt) for prompt, _ in c.requests if prompt.startswith(name))
        assert all(runs[texts[future]] > 1 for future in begun_again)
        await asyncio.sleep(rng.uniform(0, 2))
    await items.aclose()


@pytest.mark.parametrize("seed", range(3))
@simulated(hosts=2)
async def test_a_viewer_gets_each_word_once_and_none_after_its_event(c, seed):
    rng = Random(seed)
    talks = asyncio.gather(*(watch(c, Random(rng.random()), f"s{n}_") for n in range(12)))
    await asyncio.sleep(2)
    harassing = asyncio.create_task(harass(c, rng))
    try:
        await talks
    finally:
        harassing.cancel()
