"""A proxy that speaks HTTP/1.0 has only the connection's end to tell a whole stream from a cut."""

import asyncio
import json

import pytest

from tests.engines.mock import delta, mocked, said, streamed


async def ask_as_an_old_proxy(cluster):
    url = cluster.client().base_url
    reader, writer = await asyncio.open_connection(url.host, url.port)
    messages = [{"role": "user", "content": "hi"}]
    body = json.dumps({"model": "coder", "messages": messages, "stream": True})
    head = "Authorization: Bearer ann\r\nContent-Type: application/json\r\n"
    head += f"Content-Length: {len(body)}"
    writer.write(f"POST /v1/chat/completions HTTP/1.0\r\n{head}\r\n\r\n{body}".encode())
    return reader, writer


async def test_a_whole_stream_ends_with_a_clean_close(gateway):
    async with mocked(said()) as mock, gateway(mock.url) as cluster:
        reader, writer = await ask_as_an_old_proxy(cluster)
        assert (await reader.read()).endswith(b"data: [DONE]\n\n")
        writer.close()


async def test_a_stream_that_its_host_does_not_finish_ends_with_a_reset(gateway):
    half = streamed(delta(content="half"), asyncio.Event())
    async with mocked(half) as mock, gateway(mock.url) as cluster:
        reader, writer = await ask_as_an_old_proxy(cluster)
        await reader.readuntil(b"half")
        await cluster.lose_first_host()
        with pytest.raises(ConnectionResetError):
            await reader.read()
        writer.close()
