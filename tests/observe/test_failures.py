"""The warning about failed sessions follows the latest ones that ended, whatever their age."""

import asyncio

import stoker
from stoker import sim
from stoker.protocol import requests as rq
from tests.observe.test_overview import overview

app = stoker.App("jobs")


@app.agent
async def job(fails: bool) -> None:
    if fails:
        raise ValueError("it failed")


def test_a_run_of_failures_is_told_while_it_happens_and_until_successes_follow():
    async def main():
        async def run(count, fails):
            for _ in range(count):
                args = b'{"fails":%b}' % (b"true" if fails else b"false")
                await c.sessions()[1].ask(rq.Open(f"s{next(ids)}", "default", "job", args))
                await asyncio.sleep(0.05)

        async def warning():
            stats = await c.sessions()[1].ask(rq.ReadStats())
            return " ".join(it for it in overview(stats).warnings if "failed" in it)

        ids = iter(range(1000))
        async with sim.SimCluster(sim.layout("jobs", [], shards=4), app, None, 0) as c:
            await asyncio.sleep(5)
            await run(200, False)
            await run(6, True)
            assert "6 of the 50 sessions that ended last failed" in await warning()
            await run(14, True)
            await asyncio.sleep(200)
            c.kill("host-0")
            await asyncio.sleep(20)
            assert "20 of the 50" in await warning()
            await run(45, False)
            assert await warning() == ""

    sim.run(main())
