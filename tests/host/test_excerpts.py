"""Tool results that a journal holds as parts of a chat's messages."""

import asyncio

import msgspec
import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.host.core import excerpts
from stoker.host.storage.history import weight
from stoker.host.storage.packing import pack, unpack
from stoker.protocol.outcomes import OK, Entry
from tests.host.rig import Parrot, crash_hosts, noise, reach_state

LOG = noise("log", 3000)
VALUE = msgspec.json.encode({"passed": False, "log": LOG, "took_s": 1.5})


@pytest.mark.parametrize(
    ("content", "shared"),
    [
        (LOG, True),
        (f"The tests said: {LOG}. Try again.", True),
        (LOG[:1500] + "!" + LOG[1501:], False),
        (LOG[:2000], False),
        (LOG * 3, False),
    ],
)
def test_an_entry_reads_the_same_whether_or_not_it_is_shared(content, shared):
    entry, plain = (Entry("0", 1, 2, OK, VALUE, 3.0) for _ in range(2))
    excerpts.share([entry], [b"{}", msgspec.json.encode({"role": "user", "content": content})])
    assert isinstance(entry.value, excerpts.Excerpt) == shared
    assert weight(entry) == weight(plain)
    assert unpack(pack(entry), Entry) == plain


@pytest.mark.parametrize("source", ["tool", "child", "client"])
@pytest.mark.parametrize("crash", [False, True])
def test_shared_results_are_replayed_from_memory_and_from_the_ledger(crash, source):
    app = stoker.App("rig")
    model = app.model("model")

    @app.tool
    async def read(name: str) -> str:
        return noise(name, 2000)

    @app.agent
    async def child(name: str) -> str:
        return noise(name, 2000)

    sources = {"tool": read, "child": child, "client": lambda _: stoker.receive(str)}

    @app.agent
    async def reader() -> list[str]:
        chat, texts = model.chat(), []
        for name in "ab":
            texts.append(await sources[source](name))
            await chat.ask(texts[-1])
        await stoker.receive()
        return texts

    async def play():
        instances = [[InstanceConfig(name="m", pool="model"), InstanceConfig(name="box")]]
        async with sim.SimCluster(sim.layout("rig", instances, shards=4), app, Parrot, 0) as c:
            session = await c.client(timeout_s=60).open("reader")
            for name in "ab" * (source == "client"):
                await session.send(noise(name, 2000))
            await reach_state(session, "waiting")
            if crash:
                await asyncio.sleep(90)  # for a compaction
                await crash_hosts(c)
            else:
                (held,) = (
                    held
                    for host in c.hosts.values()
                    for shard in host._rt.shards.values()
                    for held in shard.sessions.values()
                )
                values = [type(entry.value) for entry in held.history.journals["0"]]
                assert values.count(excerpts.Excerpt) == 2
                (host,) = (h for h in c.hosts.values() if held.shard.number in h._rt.shards)
                host._rt._core._sessions.forget(held)
            await session.send(None)
            assert await session.result() == [noise("a", 2000), noise("b", 2000)]

    sim.run(play())
