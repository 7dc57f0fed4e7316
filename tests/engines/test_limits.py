"""A call that needs several requests gets through a limit that lets one pass at a time."""

import asyncio
import json

import pytest
from aiohttp import web

from stoker.engines import backoff, calls
from stoker.protocol.outcomes import OutcomeStatus, Retry
from tests.engines import test_endings as endings
from tests.engines import test_repairs as repairs
from tests.engines.mock import (
    DONE,
    ask,
    delta,
    either,
    engine_on,
    failure,
    never,
    refusing,
    said,
    streamed,
)

IRREGULAR = either(streamed(delta("stop", content="hel"), delta(content="lo"), DONE), said())
MALFORMED = repairs.after(repairs.call("{"))
CALLS = {
    "irregular": (IRREGULAR, lambda engine: ask(engine, on_text=len)),
    "repaired": (refusing(MALFORMED.__eq__, 400, "bad JSON"), lambda e: repairs.ask(e, MALFORMED)),
    "asked twice": (endings.older(2, lists_tokens=False), lambda e: ask(e, endings.TOOLS)),
}


@pytest.fixture(autouse=True)
def short_waits(monkeypatch):
    monkeypatch.setattr(calls, "GUESS_S", 0.0, raising=False)
    monkeypatch.setattr(backoff, "GUESS_MAX_S", 0.001)


def every_other(answer, status, headers):
    asked = []

    async def limited(request):
        asked.append(request)
        if len(asked) % 2:
            return await answer(request)
        return web.Response(status=status, text="slow down", headers=headers)

    return limited


@pytest.mark.parametrize(("answer", "call"), CALLS.values(), ids=CALLS)
@pytest.mark.parametrize(("status", "headers"), [(429, {"retry-after-ms": "20"}), (503, {})])
async def test_a_later_request_waits_and_loses_nothing(answer, call, status, headers):
    async with engine_on(every_other(answer, status, headers), kind="vllm") as (engine, _):
        assert (await call(engine)).status is OutcomeStatus.OK


async def test_the_wait_is_kept_and_takes_none_of_the_timeout():
    now = asyncio.get_running_loop().time
    async with engine_on(every_other(IRREGULAR, 429, {"retry-after-ms": "1200"})) as (engine, _):
        began = now()
        result = await ask(engine, on_text=len, timeout_s=1)
    assert json.loads(result.value)["content"] == "hello" and now() - began > 1.1


async def test_a_server_that_stays_busy_gives_the_call_back():
    async with engine_on(IRREGULAR, (503, "busy")) as (engine, _):
        assert failure(await ask(engine, on_text=len)) == ("Overloaded", Retry.FREE)


async def test_a_server_s_timeout_is_for_calls_that_have_none():
    async with engine_on(never, timeout_s=0.02) as (engine, _):
        assert b"within 0.02 s" in (await ask(engine)).value
        assert b"within 0.05 s" in (await ask(engine, timeout_s=0.05)).value
