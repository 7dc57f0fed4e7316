"""Bugs of the model adapters that are still open."""

import asyncio
import json
from contextlib import suppress

import pytest
from aiohttp import web

from stoker import sim
from stoker.config import InstanceConfig
from stoker.engines import open_engine
from stoker.protocol.outcomes import Status
from tests.control import test_blame as blame
from tests.engines.mock import DONE, ask, delta, either, engine_on, mocked, said, streamed


@pytest.mark.xfail(strict=True, reason="an older vLLM's abort has the bytes of a whole reply")
async def test_an_abort_between_two_tool_calls_is_not_committed():
    calls = [{"id": n, "function": {"name": n, "arguments": "{}"}} for n in ("debit", "credit")]
    aborted, whole = (said(None, "tool_calls", tool_calls=calls[:kept]) for kept in (1, 2))
    pages = {"/version": {"version": "0.27.0"}}
    async with engine_on(aborted, whole, kind="vllm", pages=pages) as (engine, _):
        result = await ask(engine)
    assert result.status is not Status.OK or len(json.loads(result.value)["tool_calls"]) == 2


@pytest.mark.xfail(strict=True, reason="a repeated piece has the bytes of a repeated word")
async def test_a_piece_that_a_proxy_repeats_in_mid_text_is_not_committed():
    stream = streamed(*(delta(content=digit) for digit in "1003"), delta("stop"), DONE)
    async with engine_on(either(stream, said("103"))) as (engine, _):
        result = await ask(engine, on_text=len)
    assert result.status is not Status.OK or json.loads(result.value)["content"] == "103"


@pytest.mark.xfail(strict=True, reason="only a controller that survives a crash counts it")
def test_a_request_that_also_ends_the_controllers_node_fails_at_last(monkeypatch):
    crashes = []

    async def crash(self, completion):
        crashes.append(completion)
        await asyncio.Event().wait()

    monkeypatch.setattr(blame.Fragile, "complete", crash)

    async def play():
        async with blame.fleet(1) as (_, answer, cluster):
            (node,) = (n.name for n in cluster.config.nodes if n.instances)
            asking = asyncio.ensure_future(answer(0.3, True))
            while len(crashes) < 20 and not asking.done():
                before = len(crashes)
                await asyncio.sleep(0.1)
                if len(crashes) > before:
                    cluster.kill(node)
                    await asyncio.sleep(1)
                    cluster.start(node)
            asking.cancel()
            await asyncio.wait([asking])

    sim.run(play())
    assert len(crashes) < 20


@pytest.mark.xfail(strict=True, reason="only a 502 from a proxy shows that its server is down")
@pytest.mark.parametrize("status", [404, 504])
async def test_a_server_that_is_down_behind_a_proxy_is_seen_to_be(status):
    async with engine_on() as (engine, mock):
        await ask(engine)
        mock.answers = [(status, "no upstream")]
        mock.pages = dict.fromkeys(mock.pages, mock.answers[0])
        assert await engine.has_died()


@pytest.mark.xfail(strict=True, reason="a probe's 504 does not have the version read again")
async def test_a_rollback_behind_a_proxy_gets_no_private_prompt():
    pages = {"/version": {"version": "0.36.0"}}
    async with engine_on(kind="vllm", pages=pages) as (engine, mock):
        up, mock.pages = mock.pages, dict.fromkeys(mock.pages, (504, "no upstream"))
        with suppress(Exception):
            await engine.describe()
        mock.pages = up | {"/version": {"version": "0.8.5"}}
        await engine.describe()
        await ask(engine, cache_salt="ab")
    assert not mock.chats


@pytest.mark.xfail(strict=True, reason="the wait is taken before the page is ignored")
async def test_a_429_from_a_health_page_that_never_passed_holds_no_call():
    async def limited(request):
        return web.Response(status=429, headers={"Retry-After": "600"})

    async with engine_on(pages={"/health": limited}) as (engine, _):
        assert engine.backoff.until_s <= asyncio.get_running_loop().time()


@pytest.mark.xfail(strict=True, reason="the next root is tried only after a 404")
async def test_a_url_with_a_version_segment_works_behind_a_proxy_that_says_403():
    root = "/v2/team/llm"
    pages = {f"{root}/{path}": (403, "forbidden") for path in ("models", "chat/completions")}
    pages |= {f"{root}/v1/models": {"data": []}, f"{root}/v1/chat/completions": said()}
    async with mocked(pages=pages) as mock:
        config = InstanceConfig(name="m", pool="p", url=mock.url + root, engine="openai")
        engine = open_engine(config)
        try:
            await engine.describe()
            assert (await ask(engine)).status is Status.OK
        finally:
            await engine.close()


@pytest.mark.xfail(strict=True, reason="an optional salt that is refused is never dropped")
async def test_a_default_salt_fails_no_call_on_a_vllm_that_refuses_salts():
    async def answer(request):
        if "cache_salt" not in await request.json():
            return web.json_response(said())
        words = (
            "Parameter 'cache_salt' is not supported with this instance of vLLM, "
            "which uses engine V0."
        )
        return web.json_response({"error": {"message": words}}, status=400)

    pages = {"/version": {"version": "0.9.2"}}
    async with engine_on(answer, kind="vllm", pages=pages) as (engine, _):
        result = await ask(engine, cache_salt="ab", salt_optional=True)
    assert result.status is Status.OK, result.value
