"""Bugs of the model adapters that are still open."""

import asyncio
import gzip
import json
from math import inf

import pytest
from aiohttp import web

from stoker.protocol.outcomes import Status
from tests.control.test_stalls import on_fleet
from tests.engines import test_endings as endings
from tests.engines.mock import DONE, ask, delta, either, engine_on, said, streamed
from tests.engines.test_streams import named, with_roles


@pytest.mark.xfail(strict=True, reason="uncounted, a repeated piece looks like a repeated word")
async def test_a_piece_that_a_proxy_repeats_in_mid_text_is_not_committed():
    stream = streamed(*(delta(content=digit) for digit in "1003"), delta("stop"), DONE)
    async with engine_on(either(stream, said("103"))) as (engine, _):
        result = await ask(engine, on_text=len)
    assert result.status is not Status.OK or json.loads(result.value)["content"] == "103"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a shorter reply")
async def test_a_stream_from_which_a_proxy_drops_a_piece_is_not_committed():
    stream = streamed(*(delta(content=digit) for digit in "13"), delta("stop"), DONE)
    async with engine_on(either(stream, said("103"))) as (engine, _):
        result = await ask(engine, on_text=len)
    assert result.status is not Status.OK or json.loads(result.value)["content"] == "103"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hang looks like a very long reply")
def test_a_request_that_always_hangs_fails_within_half_an_hour():
    async def main(fleet):
        asking = asyncio.create_task(fleet.ask(inf))
        ended, _ = await asyncio.wait([asking], timeout=1800)
        asking.cancel()
        await asyncio.wait([asking])
        assert ended

    on_fleet(1, main)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is stripped of every mark")
async def test_an_abort_of_an_older_vllm_that_a_proxy_disguises_is_not_committed():
    async with engine_on(endings.older(1, 2)) as (engine, _):
        result = await ask(engine, endings.TOOLS)
    assert len(json.loads(result.value)["tool_calls"]) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks as if it had begun anew")
async def test_a_stream_with_split_tokens_and_ids_by_the_clock_is_taken():
    chunks = named("1700", *"ab") + named("1701", *"cd")
    end = delta("stop") | {"usage": {"completion_tokens": 2}}
    async with engine_on(either(streamed(*chunks, end, DONE), said("abcd"))) as (engine, mock):
        await ask(engine, on_text=len)
    assert len(mock.chats) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a new, empty reply")
async def test_a_stream_whose_closing_chunk_has_another_id_and_a_role_is_taken():
    end = delta("stop", role="assistant") | {"id": "b"}
    stream = streamed(*named("a", *"abcd", opens=True), end, DONE)
    async with engine_on(either(stream, said("abcd"))) as (engine, mock):
        await ask(engine, on_text=len)
    assert len(mock.chats) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks as if it had begun anew")
async def test_a_stream_with_a_role_in_each_chunk_and_ids_by_the_clock_is_taken():
    end = delta("stop") | {"usage": {"completion_tokens": 4}}
    stream = streamed(*with_roles("1122", "abcd"), end, DONE)
    async with engine_on(either(stream, said("abcd"))) as (engine, mock):
        await ask(engine, on_text=len)
    assert len(mock.chats) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a broken stream")
async def test_a_compressed_stream_is_not_taken_for_a_crash():
    async def compressed(request):
        events = [json.dumps(delta(content="hello")), json.dumps(delta("stop")), "[DONE]"]
        body = gzip.compress("".join(f"data: {each}\n\n" for each in events).encode(), mtime=0)
        headers = {"Content-Type": "text/event-stream", "Content-Encoding": "gzip"}
        return web.Response(body=body, headers=headers)

    async with engine_on(either(compressed, said("hello"))) as (engine, _):
        result = await ask(engine, on_text=len)
    assert result.status is Status.OK or b"gzip" in result.value
