"""Every release must carry on the sessions that an earlier one stored.

Each `*-N.json` is a whole ledger in format N, caught in mid-work. `record.py` writes them.
"""

import asyncio
import json
from contextlib import asynccontextmanager
from functools import reduce
from pathlib import Path
from unittest.mock import patch

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.gateway import orders
from stoker.gateway.agent import app as gateway_app
from stoker.host.storage import chunks, log
from stoker.ledger.interface import Put
from tests.formats.app import app
from tests.host.rig import Parrot, blobs, crash_hosts, reach, stored, turn

FOLDER = Path(__file__).parent
NUMBERS = sorted(int(path.stem.partition("-")[2]) for path in FOLDER.glob("ledger-*.json"))
RECORDED_BY_S = 300
BLOB = "blob:"


def cluster(served, seed, shards=2):
    instances = [[InstanceConfig(name="model", pool="model"), InstanceConfig(name="box")]]
    return sim.SimCluster(sim.layout("formats", instances, shards=shards), served, Parrot, seed)


async def open_sessions(client, prefix):
    talker = await client.open("talker", id=f"{prefix}-talker")
    await talker.send("restart")
    await turn(talker, "one")
    await talker.send("two", id="repeated")
    await talker.next_event()
    await (await client.open("patient", {"seconds": 0}, id=f"{prefix}-done")).result()
    await client.open("patient", {"seconds": 150}, id=f"{prefix}-patient")
    await client.open("patient", {"seconds": 400}, id=f"{prefix}-asleep")
    await (await client.open("talker", id=f"{prefix}-cancelled")).cancel()


async def fill_ledger(client):
    await open_sessions(client, "folded")
    await asyncio.sleep(200)
    await open_sessions(client, "logged")


async def ask_gateway(session, said, text):
    """Sends only the new message, as a host does, and adds it and its reply to `said`."""
    message, digest = {"role": "user", "content": text}, reduce(orders.chain, said, "")
    await session.send(orders.Ask(text, "model", "", len(said), digest, [message], "none", {}))
    answer = (await session.next_event(orders.Notice)).value
    said += [message, answer.message]
    return answer.message["content"]


async def fill_gateway(client):
    await ask_gateway(await client.open(orders.AGENT, {"quiet_s": 3600}, id="chat"), [], "one")


async def record(name, served, fill):
    async with cluster(served, seed=1) as c:
        with patch.object(log, "SPILL_BYTES", 125), patch.object(chunks, "INLINE_BYTES_MAX", 330):
            await fill(c.client())  # With those limits even these sessions have blobs.
        items = {key.decode(): value.hex() for key, value in c.ledgers[0].store.items.items()}
        items |= {BLOB + name: data.hex() for name, data in blobs(c).items()}
    assert asyncio.get_running_loop().time() < RECORDED_BY_S
    (FOLDER / name).write_text(json.dumps(items, indent=0) + "\n")


@asynccontextmanager
async def restarted(name, served, moving=False):
    await asyncio.sleep(RECORDED_BY_S)
    c = cluster(served, seed=2)
    for key, value in json.loads((FOLDER / name).read_text()).items():
        if key.startswith(BLOB):
            await c.ledgers[0].store.blobs.put({key.removeprefix(BLOB): bytes.fromhex(value)})
        else:
            c.ledgers[0].store.apply([], [Put(key.encode(), bytes.fromhex(value))])
    async with c, asyncio.timeout(7200):
        if moving:  # Its hosts are killed while they move its chunks to blobs, and afterwards.
            await reach(lambda: c.counters()["sessions_moved_to_blobs"], within_s=100)
            await crash_hosts(c)
            await reach(lambda: not stored(c, b"chunk/"), within_s=600)
            await crash_hosts(c)
        yield c.client()


async def carry_on(name, prefix, moving=False):
    async with restarted(name, app, moving) as client:
        talker = client.session(f"{prefix}-talker")
        await talker.send("two", id="repeated")
        await talker.send("three")
        await talker.send("bye")
        events = [event.value async for event in talker.events()]
        assert events == [[1, 2, "2:one"], [1, 3, "4:two"], [1, 4, "6:three"]]
        for each in ("done", "patient", "asleep"):
            assert await client.session(f"{prefix}-{each}").result() == "1:late 2001-02-03 ['a'"
        with pytest.raises(stoker.SessionFailed, match="cancelled"):
            await client.session(f"{prefix}-cancelled").result()


async def chat_on(name):
    async with restarted(name, gateway_app) as client:
        session = client.session("chat")
        first = (await session.next_event(orders.Notice)).value
        said = [{"role": "user", "content": "one"}, first.message]
        assert await ask_gateway(session, said, "two") == "3:two"


@pytest.mark.parametrize("prefix", ["folded", "logged"])
@pytest.mark.parametrize("number", NUMBERS)
def test_sessions_carry_on(number, prefix):
    sim.run(carry_on(f"ledger-{number}.json", prefix))


@pytest.mark.parametrize("number", [1, 2, 3])
def test_chunks_move_to_blobs_by_themselves(monkeypatch, number):
    monkeypatch.setattr(chunks, "INLINE_BYTES_MAX", 0)
    sim.run(carry_on(f"ledger-{number}.json", "folded", moving=True))


@pytest.mark.parametrize("number", NUMBERS)
def test_the_gateways_own_agent_carries_on(number):
    sim.run(chat_on(f"gateway-{number}.json"))
