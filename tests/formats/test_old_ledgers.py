"""Every release must carry on the sessions that an earlier one stored.

`ledger-N.json` is a whole ledger in format N, caught in mid-work. Never record one again: when a
format changes, raise its number, and add a file with `python -m tests.formats.test_old_ledgers`.
"""

import asyncio
import json
from pathlib import Path

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.ledger.interface import Put
from stoker.protocol.stored import FORMAT
from tests.formats.app import app
from tests.host.rig import Parrot, turn

FOLDER = Path(__file__).parent
RECORDED_BY_S = 300


def cluster(seed):
    instances = [[InstanceConfig(name="model", pool="model"), InstanceConfig(name="box")]]
    return sim.SimCluster(sim.layout("formats", instances, shards=2), app, Parrot, seed)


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


async def record():
    async with cluster(seed=1) as c:
        await open_sessions(c.client(), "folded")
        await asyncio.sleep(200)
        await open_sessions(c.client(), "logged")
        items = {key.decode(): value.hex() for key, value in c.ledgers[0].store.items.items()}
    assert {"log", "row", "chunk", "binding"} <= {key.partition("/")[0] for key in items}
    assert asyncio.get_running_loop().time() < RECORDED_BY_S
    with (FOLDER / f"ledger-{FORMAT}.json").open("x") as file:
        print(json.dumps(items, indent=0), file=file)


async def carry_on(items, prefix):
    await asyncio.sleep(RECORDED_BY_S)
    c = cluster(seed=2)
    for key, value in items.items():
        c.ledgers[0].store.apply([], [Put(key.encode(), bytes.fromhex(value))])
    async with c, asyncio.timeout(7200):
        client = c.client()
        talker = client.session(f"{prefix}-talker")
        await talker.send("two", id="repeated")
        await talker.send("three")
        await talker.send("bye")
        events = [event.value async for event in talker.events()]
        assert events == [[1, 2, "2:one"], [1, 3, "4:two"], [1, 4, "6:three"]]
        for name in ("done", "patient", "asleep"):
            assert await client.session(f"{prefix}-{name}").result() == "1:late 2001-02-03 ['a'"
        with pytest.raises(stoker.SessionFailed, match="cancelled"):
            await client.session(f"{prefix}-cancelled").result()


@pytest.mark.parametrize("prefix", ["folded", "logged"])
@pytest.mark.parametrize("number", range(1, FORMAT + 1))
def test_sessions_carry_on(number, prefix):
    sim.run(carry_on(json.loads((FOLDER / f"ledger-{number}.json").read_text()), prefix))


if __name__ == "__main__":
    sim.run(record())
