"""Two cells of real processes."""

import asyncio
import json
from pathlib import Path

import aiohttp

from stoker.client import AsyncClient
from stoker.cluster.configuration.configfile import parse_config

IDS = [f"s{n}" for n in range(8)]


async def add_to_each(client, after):
    async def add(id):
        session = await client.open("tally", {"ask": True}, id=id)
        session.cursor = after
        await session.send(1)
        return (await session.next_event(int)).value

    return set(await asyncio.gather(*map(add, IDS)))


async def complete(http, url, text, stream):
    body = {"model": "coder", "messages": [{"role": "user", "content": text}], "stream": stream}
    async with http.post(f"{url}/v1/chat/completions", json=body | {"max_tokens": 20}) as response:
        assert response.status == 200
        if not stream:
            return (await response.json())["choices"][0]["message"]["content"]
        lines = (await response.text()).splitlines()
    pieces = (json.loads(line[5:])["choices"] for line in lines if line.startswith("data: {"))
    return "".join(each[0]["delta"].get("content") or "" for each in pieces if each)


async def test_one_host_serves_both_and_so_does_their_restored_backup(etcd, stoker, ready, ended):
    command = ("up", "app.py", "--port=0", "--hosts=2", "--sandboxes=2")
    url = await ready(first := stoker(*command, "--cells=2"))
    async with AsyncClient(url) as client, aiohttp.ClientSession() as http:
        assert await add_to_each(client, after=0) == {2}
        assert [each.id for each in await client.list()] == IDS
        overview = await client.overview()
        assert [len(ledger.members) for ledger in overview.ledgers] == [3, 3]
        assert [(cell.shards, cell.live_sessions > 0) for cell in overview.cells] == [(6, True)] * 2
        for id in IDS:
            whole, streamed = await asyncio.gather(
                *(complete(http, url, id, s) for s in (False, True))
            )
            assert whole and streamed == whole
    assert (await ended(stoker("backup", "stoker-data/cluster.toml", "saved")))[0] == 0
    await first.stop()
    code, said = await ended(stoker(*command, "--cells=3"))
    assert code and "has 2 cells" in said
    async with AsyncClient(await ready(stoker(*command, "--data=b", "--restore=saved"))) as client:
        assert await add_to_each(client, after=1) == {4}
    assert parse_config(Path("b/cluster.toml")).cells == [0, 1]
