"""A reply that begins on one real server, and ends on another."""

import asyncio
import json

import pytest
from msgspec.structs import replace

from stoker.control.continuing import check_exact, count_whole, go_on
from stoker.control.executors import Completion, ListedTokens
from stoker.engines import open_engine

LAMP = {"type": "function", "function": {"name": "lamp", "parameters": {"type": "object"}}}

pytestmark = pytest.mark.timeout(1200)


@pytest.mark.parametrize("tools", [{}, {"tools": [LAMP]}], ids=["plain", "with tools on offer"])
async def test_a_reply_that_moves_is_the_one_that_stays(servers, engine, tools, until):
    if servers[0].adapter != "vllm":
        pytest.skip("only vLLM lists a stream's tokens as they come")
    options = json.dumps({"temperature": 0, "max_tokens": 48} | tools).encode()
    asked = json.dumps({"role": "user", "content": "Tell a story about a lighthouse."}).encode()
    pieces, listed = [], ListedTokens()
    whole = Completion("chat", [asked], options, on_text=pieces.append, listed=listed)
    stayed = await engine.complete(replace(whole, on_text=len, listed=None))
    assert engine.can_interrupt(options)

    async def has_begun():
        return len(listed.tokens) >= 12

    reply, begun = engine.complete(whole), None
    await until(has_begun)
    while begun is None:
        assert not reply.done()
        count, so_far = len(pieces), replace(listed, tokens=listed.tokens[:])
        begun = await check_exact(engine, whole, "".join(pieces), so_far)
        await asyncio.sleep(0.01)
    reply.cancel()
    del pieces[count:]
    peer = open_engine(servers[1].instance())
    assert await peer.describe()
    moved = await go_on(peer, replace(whole, listed=ListedTokens()), begun)
    await peer.close()
    count_whole(moved.timing, begun)
    assert len(begun.tokens) < 40
    assert (moved.value, moved.finish_reason) == (stayed.value, stayed.finish_reason)
    assert "".join(pieces) == json.loads(stayed.value)["content"]
    assert moved.timing.prompt_tokens == stayed.timing.prompt_tokens
    assert moved.timing.output_tokens == stayed.timing.output_tokens
