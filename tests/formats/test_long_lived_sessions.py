"""Every release must carry on what format 6 added: restarts that carry chats and objects, parked
bugs, checkpoints, shared and uploaded files, archived events, and the log in frames.

Each `disks-*.json` is a ledger and its three members' disks, in mid-work. `record.py` writes them.
"""

import asyncio
import json
from base64 import b64decode, b64encode
from contextlib import asynccontextmanager
from pathlib import Path
from unittest.mock import patch

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.host.shards import archiving
from stoker.host.storage import chunks, log
from stoker.ledger.interface import Put
from stoker.sim.network import Weather
from tests.formats import long_lived
from tests.host.rig import Parrot, reach_state, turn

FOLDER = Path(__file__).parent
RECORDED_BY_S = 600


def cluster(app, folder, frame_log, seed):
    instances = [[InstanceConfig(name="model", pool="model"), InstanceConfig(name="box")]]
    config = sim.layout("long-lived", instances, shards=2, frame_log=frame_log)
    config.directories = str(folder)
    weather = Weather(member_disks=True, frame_servers=True)
    return sim.SimCluster(config, app, Parrot, seed, weather=weather)


def dump_disk(disk):
    """Names that are links to one file are listed together."""
    links = {}
    for path in disk.scan():
        links.setdefault(disk.identity(path), []).append(path)
    frames = disk.segments
    return {
        "blobs": {" ".join(it): b64encode(disk.read(it[0])).decode() for it in links.values()},
        "frames": {n: b64encode(frames.read(n)).decode() for n in frames.numbers()},
    }


def load_disk(disk, dumped):
    for names, data in dumped["blobs"].items():
        paths = names.split()
        for path in paths:
            disk.make_folder(path.partition("/")[0])
        disk.write(paths[0], b64decode(data))
        for path in paths[1:]:
            disk.link(paths[0], path)
    for number, data in dumped["frames"].items():
        disk.segments.append(int(number), b64decode(data))


async def open_sessions(c, client, base, prefix):
    """Each has a turn on the app's first version, and the rest on its second."""

    async def deploy(app):
        c.app = app
        await c.fault("kill", "node", list(c.running), 0.5)
        await asyncio.sleep(15)

    sessions = {}
    for text in "cancel", "bug", "ask", "rewind":
        id, labels = f"{prefix}-{text}", {"began": prefix}
        sessions[text] = await client.open("assistant", {"base": base}, id=id, labels=labels)
        await turn(sessions[text], "one")
    await deploy(long_lived.second)
    await sessions["cancel"].upload(b"from outside", path="note", name="uploaded")
    await turn(sessions["cancel"], "cancel")
    for text in "bug", "ask":
        await sessions[text].send(text)
    await reach_state(sessions["bug"], "parked")
    return sessions["rewind"]


async def record(name, folder, frame_log):
    """The `folded` sessions have been compacted since their last turn, and the `logged` not."""
    with (
        patch.object(log, "SPILL_BYTES", 400),
        patch.object(chunks, "INLINE_BYTES_MAX", 330),
        patch.multiple(archiving, WORTH_BYTES=0, RECENT_BYTES=0, is_due=lambda *_: True),
    ):
        async with cluster(long_lived.first, folder, frame_log, seed=1) as c:
            client = c.client(timeout_s=60)
            template = await client.open("template", id="template", keep=True)
            base = await template.result(stoker.Checkpoint)
            folded = await open_sessions(c, client, base, "folded")
            await asyncio.sleep(200)
            for each in folded, await open_sessions(c, client, base, "logged"):
                await each.send("rewind")
            await asyncio.sleep(2)
            (ledger,) = c.ledgers
            found = {
                "revision": ledger.store.revision,
                "keys": {key.decode(): value.hex() for key, value in ledger.store.items.items()},
                "disks": [dump_disk(member.disk) for member in ledger.disks.members],
            }
    assert asyncio.get_running_loop().time() < RECORDED_BY_S
    (FOLDER / name).write_text(json.dumps(found, indent=0) + "\n")


@asynccontextmanager
async def restarted(path, folder):
    await asyncio.sleep(RECORDED_BY_S)
    found = json.loads(path.read_text())
    c = cluster(long_lived.second, folder, "frames" in path.name, seed=2)
    (ledger,) = c.ledgers
    for key, value in found["keys"].items():
        ledger.store.apply([], [Put(key.encode(), bytes.fromhex(value))])
    ledger.store.revision = max(ledger.store.revision, found["revision"])
    for member, dumped in zip(ledger.disks.members, found["disks"], strict=True):
        with member.stopped():
            load_disk(member.disk, dumped)
    async with c, asyncio.timeout(7200):
        yield c.client(timeout_s=600)


async def carry_on(client, prefix):
    names = ["ask", "bug", "cancel", "rewind"]
    asked, parked, talker, rewinding = (client.session(f"{prefix}-{name}") for name in names)
    assert (await client.session("template").files("latest").read("base")) == b"base" * 100
    await client.session("template").delete()

    async def last_turn(session, count):
        events = [await session.next_event() for _ in range(count)]
        assert events[0].value[1:] == ["2:one", ["base", "one"], "oneoneon"]
        return events[-1].value

    assert await talker.files("uploaded").read("note") == b"from outside"
    assert await talker.files("main").read("one") == b"one" * 100
    await talker.send("more")
    files = ["base", "cancel", "cancelled", "more", "one"]
    assert await last_turn(talker, 3) == ["2", "6:more", files, "oneoneon"]
    assert (await talker.status()).labels == {"began": prefix}

    (question,) = await asked.questions()
    await asked.answer(question, "this")
    late = ["late"] * (prefix == "folded")  # The other's directory had not been released yet.
    files = ["base", *late, "one", "this"]
    assert await last_turn(asked, 3) == ["2", "4:this", files, "oneoneon"]

    await reach_state(parked, "parked")
    await parked.resume(abandon_turn=True)
    await parked.send("two")
    assert await last_turn(parked, 2) == ["2", "4:two", ["base", "one", "two"], "oneoneon"]

    files = ["base", "one", "rewind"]
    assert await last_turn(rewinding, 2) == ["2", "4:rewind", files, "oneoneon"]


@pytest.mark.parametrize("prefix", ["folded", "logged"])
@pytest.mark.parametrize("path", sorted(FOLDER.glob("disks-*.json")), ids=lambda path: path.stem)
def test_sessions_carry_on(path, prefix, tmp_path):
    async def story():
        async with restarted(path, tmp_path) as client:
            await carry_on(client, prefix)

    sim.run(story())
