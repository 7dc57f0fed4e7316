"""What befalls the blobs on the members' disks."""

import asyncio
import itertools
import os
import time

from audit.probes.operations import emptied
from audit.runs import beside


class Bulk:
    """Sessions that echo texts which are too large for the ledger itself."""

    def __init__(self, lab):
        self.lab, self.sent = lab, {}

    async def open(self):
        self.sent = {await self.lab.open("echo"): [] for _ in range(4)}
        return self

    async def round(self):
        """Returns its longest turn."""
        return max(await asyncio.gather(*map(self._turn, self.sent)))

    async def _turn(self, id):
        began, text = time.time(), os.urandom(100_000).hex()
        await self.lab.send(id, text)
        path = f"/v1/sessions/{id}/events?after={len(self.sent[id])}&wait_s=5"
        while not (await self.lab.call("GET", path)).body["events"]:
            pass
        self.sent[id].append(text)
        return time.time() - began

    async def kept(self, sent=None):
        for id, texts in (sent or self.sent).items():
            if (await self.lab.call("GET", f"/v1/sessions/{id}/events")).status != 200:
                return False
            if (await self.lab.events(id))[: len(texts)] != texts:
                return False
        return True


def _files(member):
    return {path: path.read_bytes() for path in member.disk.glob("blobs/*/*[0-9a-f]")}


async def blobs_on_every_disk(lab):
    """Each disk loses its copies in turn, so none of the first copies is left."""
    bulk = await Bulk(lab).open()
    for how, member in itertools.product(["old", "rotten", "empty"], lab.nodes("ledger")):
        await member.copy_disk()
        await bulk.round()
        async with member.down():
            rotten = {path: data[::-1] for path, data in _files(member).items() if how == "rotten"}
            for path, data in rotten.items():
                path.write_bytes(data)
            if how != "rotten":
                await member.spoil_disk(how)

        def mended(member=member, rotten=rotten):
            return rotten.items().isdisjoint(_files(member).items())

        caught_up = await lab.members_running() and await lab.until(mended, 15)
        lab.expect(f"{member.name} catches up: {how}", caught_up, True)
    await lab.restart()
    lab.expect("no blob is lost", await bulk.kept(), True)


async def frozen_blob_servers(lab):
    bulk = await Bulk(lab).open()
    await lab.members_running()
    for member in lab.nodes("ledger"):
        async with member.paused("blobs"):
            longest_s = max([await bulk.round() for _ in range(10)])
        lab.expect(f"nobody waits for {member.name}: {longest_s:.1f} s", longest_s < 3, True)
    await lab.restart()
    lab.expect("no blob is lost", await bulk.kept(), True)


async def backup_while_collecting(lab):
    """Hurried hosts rewrite the sessions, and delete their old blobs, every few seconds."""
    file = lab.plan.folder / lab.name()

    async def talk():
        while True:
            await asyncio.gather(bulk.round(), asyncio.sleep(0.3))

    async with lab.hurried():
        bulk = await Bulk(lab).open()
        async with beside(talk()):
            for _ in range(5):
                await asyncio.sleep(3)
                before = {id: [*texts] for id, texts in bulk.sent.items()}
                lab.expect(
                    "a backup ends", (await lab.command("backup", lab.plan.config, file))[0], 0
                )
    async with emptied(lab):
        lab.expect("it restores", (await lab.command("restore", lab.plan.config, file))[0], 0)
    lab.expect("with all that was confirmed before it", await bulk.kept(before), True)


PROBES = [blobs_on_every_disk, frozen_blob_servers, backup_while_collecting]
