"""Which parts of asyncio make the same calls in another process, or on another Python?

    python3.12 -m experiments.replay.constructs a.json
    python3.13 -m experiments.replay.constructs b.json a.json

Each construct is mixed into 250 seeded random agents. Given a second file, it prints how many of
them made other calls than they did there. It uses test helpers that have since changed, so run it
in a checkout of commit 4508fb40.
"""

import asyncio
import json
import logging
import random
import sys
import warnings
from pathlib import Path

import stoker
from tests.workflow import test_replay
from tests.workflow.driver import echo


async def semaphore(actor, plans):
    slots = asyncio.Semaphore(2)

    async def one(plan):
        async with asyncio.timeout(4), slots:
            await actor.play(plan)

    await asyncio.gather(*map(one, plans * 2), return_exceptions=True)


async def condition(actor, plans):
    ready = asyncio.Condition()

    async def wait(number, plan):
        async with asyncio.timeout(1 + number), ready:
            await ready.wait()
        await actor.play(plan)

    async def notify():
        for _ in plans:
            await echo(1)
            async with ready:
                ready.notify()

    waits = [wait(number, plan) for number, plan in enumerate(plans)]
    await asyncio.gather(*waits, notify(), return_exceptions=True)


async def shield(actor, plans):
    async with asyncio.timeout(2):
        await asyncio.shield(actor._each(plans))


async def wait_for(actor, plans):
    await asyncio.wait_for(actor._each(plans), 2)


async def failing_group(actor, plans):
    async def fail():
        await echo(3)
        raise ValueError

    try:
        async with asyncio.TaskGroup() as group:
            for coroutine in (fail(), *map(actor.play, plans)):
                group.create_task(coroutine)
            await echo(4)
    except* (ValueError, stoker.CallFailed):
        actor.log.append("failed")
    await echo(5)


async def as_completed_later(actor, plans):
    finishing = asyncio.as_completed([actor.play(plan) for plan in plans], timeout=5)
    await echo(6)
    for finished in finishing:
        await finished


async def generator(actor, plans):
    async def steps():
        try:
            for plan in plans:
                yield await actor.play(plan)
        finally:
            await echo(7)

    async for _ in steps():
        if len(actor.log) % 2:
            break


async def gathers_as_completed(actor, plans):
    gathers = [asyncio.gather(echo(number)) for number in range(4)]
    await asyncio.wait(gathers)
    for finished in asyncio.as_completed(gathers):
        await echo(await finished)


async def bare_futures(actor, plans):
    futures = {asyncio.Future(): number for number in range(5)}
    for future in futures:
        future.set_result(None)
    done, _ = await asyncio.wait(futures)
    await echo([futures[future] for future in done])


async def all_tasks(actor, plans):
    tasks = {asyncio.create_task(actor.play(plan)): n for n, plan in enumerate(plans * 3)}
    await echo([tasks.get(task) for task in asyncio.all_tasks()])


CONSTRUCTS = [
    *(semaphore, condition, shield, wait_for, failing_group, as_completed_later, generator),
    *(gathers_as_completed, bare_futures, all_tasks),
]


def traces():
    usual, found = list(test_replay.BRANCHES), {}
    litter = [bytearray(random.randrange(300)) for _ in range(5000)]  # Varies the addresses.
    for construct in CONSTRUCTS:
        name = construct.__name__
        setattr(test_replay.Actor, f"_{name}", construct)
        test_replay.BRANCHES[:] = usual + [name] * 4
        found[name] = []
        for seed in range(250):
            litter[random.randrange(len(litter))] = None
            found[name].append(test_replay.trace_of(seed))
    return found


if __name__ == "__main__":
    logging.disable()
    warnings.simplefilter("ignore")
    Path(sys.argv[1]).write_text(json.dumps(ours := traces()))
    for other in sys.argv[2:]:
        theirs = json.loads(Path(other).read_text())
        print({name: sum(map(str.__ne__, ours[name], theirs[name])) for name in ours})
