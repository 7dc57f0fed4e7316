"""Bugs of the model adapters that are still open."""

import asyncio
import json
from math import inf

import pytest

from stoker import sim
from stoker.protocol.outcomes import Status
from tests.control import test_blame as blame
from tests.control.test_stalls import on_fleet
from tests.engines import test_endings as endings
from tests.engines.mock import DONE, ask, delta, either, engine_on, said, streamed


@pytest.mark.xfail(strict=True, reason="uncounted, a repeated piece looks like a repeated word")
async def test_a_piece_that_a_proxy_repeats_in_mid_text_is_not_committed():
    stream = streamed(*(delta(content=digit) for digit in "1003"), delta("stop"), DONE)
    async with engine_on(either(stream, said("103"))) as (engine, _):
        result = await ask(engine, on_text=len)
    assert result.status is not Status.OK or json.loads(result.value)["content"] == "103"


@pytest.mark.xfail(strict=True, reason="a host keeps the count of crashes in memory")
def test_a_request_that_also_ends_its_host_fails_at_last(monkeypatch):
    crashes = []

    async def crash(self, completion):
        crashes.append(completion)
        await asyncio.Event().wait()

    monkeypatch.setattr(blame.Fragile, "complete", crash)

    async def play():
        async with blame.fleet(1) as (_, answer, cluster):
            nodes = [n.name for n in cluster.config.nodes if n.role != "global"]
            asking = asyncio.ensure_future(answer(0.3, True))
            while len(crashes) < 20 and not asking.done():
                before = len(crashes)
                await asyncio.sleep(0.1)
                if len(crashes) > before:
                    for node in nodes:
                        cluster.kill(node)
                    await asyncio.sleep(1)
                    for node in nodes:
                        cluster.start(node)
            asking.cancel()
            await asyncio.wait([asking])

    sim.run(play())
    assert len(crashes) < 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hang looks like a very long reply")
def test_a_request_that_always_hangs_fails_within_half_an_hour():
    async def main(fleet):
        asking = asyncio.create_task(fleet.ask(inf))
        ended, _ = await asyncio.wait([asking], timeout=1800)
        asking.cancel()
        await asyncio.wait([asking])
        assert ended

    on_fleet(1, main)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing says that it is a vLLM")
async def test_an_abort_of_an_older_vllm_that_a_proxy_disguises_is_not_committed():
    async with engine_on(endings.older(1, 2)) as (engine, _):
        result = await ask(engine, endings.TOOLS)
    assert len(json.loads(result.value)["tool_calls"]) == 2
