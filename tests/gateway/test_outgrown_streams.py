"""A stream whose reply fills a server's context ends with no error."""

import asyncio

import pytest

from tests.engines.mock import DONE, delta, either, mocked, said, streamed
from tests.gateway.test_gateway import user


def server(text, ending, context):
    usage = {"usage": {"prompt_tokens": 990, "completion_tokens": 10}}
    stream = streamed(delta(content=text), delta(ending) | usage, DONE)
    listed = {"data": [{"id": "coder", "max_model_len": context}]}
    return mocked(either(stream, said(text, ending) | usage), pages={"/v1/models": listed})


async def read(client, text):
    stream = await client.chat.completions.create(model="coder", messages=[user(text)], stream=True)
    choices = [choice async for chunk in stream for choice in chunk.choices]
    return "".join(each.delta.content or "" for each in choices), choices[-1].finish_reason


@pytest.mark.parametrize("stream", ["checked", "trusted"])
async def test_a_cut_reply_goes_to_a_longer_context_unless_it_was_shown(gateway, until, stream):
    async with (
        server("cut", "length", 1000) as short,
        server("whole", "stop", 8000) as long,
        gateway(short.url, long.url, stream=stream) as cluster,
    ):
        await until(lambda: sum(s.up for s in cluster.host._rt.fleet.servers.values()) == 2)
        client, replies = cluster.client(), set()
        while not short.chats:
            replies |= {*await asyncio.gather(*(read(client, f"{n}") for n in range(16)))}
    assert replies - {("whole", "stop")} == ({("cut", "length")} if stream == "trusted" else set())
