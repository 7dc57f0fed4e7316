"""Durable directories: every committed file is there, and no other, whatever fails."""

import asyncio
import contextlib
import itertools
import os
import zlib

from audit import sabotage
from audit.probes.app import planned_files
from audit.probes.operations import emptied

SESSIONS = 8


class Editors:
    """Each turn reports the files that its call found, and then edits them. Every fourth fails."""

    def __init__(self, lab):
        self.lab, self.turns, self.wrong, self.places = lab, {}, [], set()

    async def open(self):
        kinds = itertools.islice(itertools.cycle([False, True]), SESSIONS)
        self.turns = {await self.lab.open("editor", warm=warm): 0 for warm in kinds}
        self._files = {id: {} for id in self.turns}
        return self

    async def turn(self, id):
        number, lab = self.turns[id], self.lab
        fails = number % 4 == 2
        await lab.send(id, [number, fails], f"m{number}")
        path = f"/v1/sessions/{id}/events?after={number}&wait_s=5"
        while not (page := (await lab.call("GET", path)).body).get("events"):
            if page.get("status", {}).get("state") in ("parked", "failed"):
                return self.wrong.append((id, number, page["status"]["error"]))
        found, *place = page["events"][0]["value"]
        if found != (None if fails else self._files[id]):
            self.wrong.append((id, number, found, self._files[id]))
        if not fails:
            files = self._files[id] | planned_files(number)
            self._files[id] = {name: _hash(data) for name, data in files.items() if data}
            self.places.add((id, *place))
        self.turns[id] += 1

    async def until(self, done):
        async def work(id):
            while not (done() or self.wrong):
                await self.turn(id)

        await asyncio.gather(*map(work, self.turns))

    async def check(self, claim):
        for _ in range(2):
            await asyncio.gather(*map(self.turn, self.turns))
        self.lab.expect(claim, self.wrong[:1], [])


def _hash(data):
    return zlib.crc32(data) if isinstance(data, bytes) else data


async def committed_files(lab):
    def blobs():
        return [path for node in lab.nodes("ledger") for path in node.disk.glob("blobs/*/d*-*")]

    async with hurried_nodes(lab):
        editors = await Editors(lab).open()
        for profile in "sandboxes", "storm":
            async with lab.storm(40, profile) as harm:
                await editors.until(harm.done)
        await lab.restart()
        await editors.check("each call finds just the committed files")
        if editors.wrong:
            return
        paths = {path for _, _, path in editors.places}
        lab.expect(f"  in {sum(editors.turns.values())} calls, at one path", len(paths), SESSIONS)
        lab.expect("  on several sandboxes", len(editors.places) > SESSIONS, True)
        file = lab.plan.folder / lab.name()
        lab.expect("a backup ends", (await lab.command("backup", lab.plan.config, file))[0], 0)
    async with emptied(lab):
        lab.expect("it restores", (await lab.command("restore", lab.plan.config, file))[0], 0)
    async with hurried_nodes(lab):
        await editors.check("  with every file")
        lab.expect("  at the same path", {path for _, _, path in editors.places}, paths)
        lab.expect("  and in blobs", bool(blobs()), True)
        for id in editors.turns:
            await lab.call("DELETE", f"/v1/sessions/{id}")
        gone = await lab.until(lambda: not blobs() and not any(map(os.path.exists, paths)))
        lab.expect("deleting the sessions leaves no blob and no folder", gone, True)


@contextlib.asynccontextmanager
async def hurried_nodes(lab):
    """Hosts sweep every few seconds, and members soon erase what is deleted."""

    async def restart_with(source):
        for node in lab.nodes("ledger", "host"):
            node.source = source
        await lab.restart("ledger", "host")
        await lab.wire.ready()

    await restart_with(
        sabotage.changed(sabotage.HURRY + sabotage.DAWDLE, lab.plan.folder / lab.name())
    )
    try:
        yield
    finally:
        await restart_with("")


PROBES = [committed_files]
