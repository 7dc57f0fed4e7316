"""Checkpoints that sessions share: each restores exactly, whatever fails and whoever is deleted."""

import asyncio
import contextlib
import fcntl
import os
import random
import subprocess
import sys
import zlib

from audit import sabotage
from audit.probes.app import planned_files
from audit.probes.founding import cell, founded, second_cell
from audit.probes.operations import emptied

WORKERS, SESSIONS_MAX, STORM_S, FINISH_S = 6, 14, 40, 300
_SHUT_DOWN, _WITHOUT_FLUSHING, _LOOP_DEVICES = 0x8004587D, 2, 7
"""ext4's call that stops a file system as a power cut would, and those devices' major number."""


def _digest(content):
    return zlib.crc32(content) if isinstance(content, bytes) else content


class Heirs:
    """Each session begins from another's checkpoint, edits its files and keeps them, while older
    sessions are deleted. Another tenant tries for the same checkpoints."""

    def __init__(self, lab):
        self.lab, self.wrong, self.stolen = lab, [], []
        self.kept = {}
        """The files of each confirmed checkpoint, by its session and its name."""
        self.stamps, self.paths = {}, set()
        """Each one's digest of modes, times and small files, and where sandboxes have had any."""
        self.sessions, self.deleted, self.forks = [], set(), 0

    async def until(self, done):
        async def work():
            while not (done() or self.wrong):
                await self._inherit()
                if len(self.sessions) > SESSIONS_MAX:
                    await self.delete(self.sessions.pop(random.randrange(len(self.sessions))))

        await asyncio.gather(*(work() for _ in range(WORKERS)))

    async def _inherit(self):
        lab, source = self.lab, random.choice([*self.kept] or [None])
        files, edits = self.kept.get(source, {}), [random.getrandbits(32) for _ in range(2)]
        id = await lab.open("heir", source=source, edits=edits, ends=random.random() < 0.5)
        if (found := await self._first_event(id)) == "NotFound" and source[0] in self.deleted:
            return await self.delete(id)
        if not self._is_exact(found, "source", source, files):
            return
        self.forks += 1
        for name, number in zip(["first", "main"], edits, strict=True):
            files = {
                path: _digest(it) for path, it in (files | planned_files(number)).items() if it
            }
            self.kept[id, name], self.stamps[id, name] = files, found[name]["stamps"]
            self._is_exact(found, {"first": "forked", "main": "rewound"}[name], (id, name), files)
        exported = random.Random(edits[0]).randbytes(100_000)
        path = f"/v1/sessions/{id}/files/{found['file']['name']}/content?path=file"
        read = found["file"]["crc"], (await lab.call("GET", path)).body
        self.wrong += [(id, "its file")] * (read != (_digest(exported), exported))
        data, headers = random.randbytes(random.choice([9, 1_500_000])), {"Stoker-Request-Id": id}
        headers["Content-Type"], path = "application/octet-stream", f"/v1/sessions/{id}/files"
        reply = await lab.call("PUT", f"{path}/up/content?path=0/u", data, headers=headers)
        self.wrong += [reply] * (reply.status != 200)
        self.kept[id, "up"] = {"0/u": _digest(data)}
        await self._read(*random.choice([*self.kept]))
        await self._steal(id)
        self.sessions.append(id)

    def _is_exact(self, found, point, source, files):
        """Whether a session had that checkpoint's files at this point."""
        seen = found.get(point, {}) if isinstance(found, dict) else {}
        self.paths.add(seen.get("path", ""))
        stamps = self.stamps.get(source, seen.get("stamps"))
        if not (is_exact := (seen.get("files"), seen.get("stamps")) == (files, stamps)):
            self.wrong.append((source, point, found, files, stamps))
        return is_exact

    async def _first_event(self, id, tenant="red"):
        """What a fork found. It comes once the session has done all its work."""
        path = f"/v1/sessions/{id}/events?wait_s=5"
        while not (page := (await self.lab.call("GET", path, tenant=tenant)).body).get("events"):
            if page.get("status", {}).get("state") in ("parked", "failed"):
                return page["status"]["error"]
        return page["events"][0]["value"]

    async def _read(self, id, name):
        path, expected, found = f"/v1/sessions/{id}/files/{name}", self.kept[id, name], {}
        listing = await self.lab.call("GET", f"{path}?deep=1")
        for each in listing.body["paths"] if listing.status == 200 else ():
            if each["path"].startswith("deep/"):
                continue
            if each["kind"] == "file":
                reply = await self.lab.call("GET", f"{path}/content?path={each['path']}")
                found[each["path"]] = _digest(reply.body)
            elif each["kind"] == "link":
                found[each["path"]] = each["target"]
        if (listing.status, found) != (200, expected) and id not in self.deleted:
            self.wrong.append((id, name, listing.status, found, expected))

    async def _steal(self, id):
        lab, own = self.lab, f"/v1/sessions/{(thief := self.lab.name())}"
        body = {"agent": "heir", "args": {"source": [id, "main"], "edits": [], "ends": True}}
        while (await lab.call("PUT", own, body, "blue")).status == 429:  # noqa: ASYNC110
            await asyncio.sleep(0.5)
        replies = [
            await lab.call("GET", f"/v1/sessions/{id}/files/up/content?path=0/u", tenant="blue"),
            await lab.call("PUT", f"{own}/files/loot", {"session": id, "name": "up"}, "blue"),
        ]
        got = [await self._first_event(thief, "blue"), *(each.status for each in replies)]
        self.stolen += [got] * (got != ["NotFound", 404, 404])
        await lab.call("DELETE", own, tenant="blue")

    async def delete(self, id):
        self.deleted.add(id)
        self.kept = {key: files for key, files in self.kept.items() if key[0] != id}
        await self.lab.call("DELETE", f"/v1/sessions/{id}")

    async def check(self, when):
        places = asyncio.Semaphore(WORKERS)

        async def restore(source, files):
            async with places:
                id = await self.lab.open("heir", source=source, edits=[], ends=True)
                self._is_exact(await self._first_event(id), "source", source, files)
                await self.delete(id)
                await self._read(*source)

        await asyncio.gather(*(restore(*each) for each in self.kept.items()))
        self.lab.expect("every confirmed checkpoint restores exactly", self.wrong[:1], [])
        print(f"    {when}: {len(self.kept)} names, after {self.forks} forks", flush=True)

    async def finish(self):
        lab = self.lab
        lab.expect("no tenant gets another's files", self.stolen[:1], [])
        names = _layer_files(lab)
        shared = len({each.stat().st_ino for each in names if each.exists()}) < len(names)
        lab.expect("sessions share files on the members' disks", shared, True)
        await asyncio.gather(*map(self.delete, self.sessions))
        await lab.until(lambda: not _layer_files(lab), 120)
        lab.expect("deleting every session frees every blob", _layer_files(lab)[:3], [])
        await lab.until(lambda: not any(map(os.path.exists, self.paths)), 120)
        lab.expect("and every directory", [*filter(os.path.exists, self.paths)][:3], [])


def _layer_files(lab):
    return [path for node in lab.nodes("ledger") for path in node.disk.glob("blobs/*/[dk]*-*")]


async def _empty_a_member(lab):
    async with lab.machine.down([member := random.choice(lab.nodes("ledger"))]):
        await member.spoil_disk("empty")
    await lab.members_running()


async def shared_checkpoints(lab):
    async def among_faults(heirs, *command):
        changing = asyncio.create_task(cell(lab, *command))
        async with lab.storm(STORM_S) as harm:
            await heirs.until(harm.done)
        await asyncio.wait_for(heirs.until(changing.done), FINISH_S)

    async with founded(lab, sabotage.HURRY + sabotage.ERASE), second_cell(lab):
        heirs, file = Heirs(lab), lab.plan.folder / lab.name()
        await among_faults(heirs, "add", 1)
        lab.wire.hosts = {p.name: f"https://{p.address()}" for p in lab.plan.of("host")}
        await among_faults(heirs, "balance", "0=1", "1=3")
        await _empty_a_member(lab)
        await lab.restart()
        await heirs.check("among faults and moves")
        if heirs.wrong:
            return
        lab.expect("a backup ends", (await lab.command("backup", lab.plan.config, file))[0], 0)
        sources = {node: node.source for node in lab.machine.nodes.values()}
        async with emptied(lab):
            lab.expect("it restores", (await lab.command("restore", lab.plan.config, file))[0], 0)
            for node, source in sources.items():
                node.source = source
        await lab.restart("ledger")
        await heirs.check("after a restore")
        await heirs.finish()


@contextlib.asynccontextmanager
async def _disk_of_its_own(lab):
    """Puts the members' data on a file system in a file. Gives a function that cuts its power."""
    image, data = lab.plan.folder / "disk.img", lab.plan.folder / "data"

    async def run(*words):
        await asyncio.to_thread(subprocess.run, words, check=True, stdout=subprocess.DEVNULL)

    async def cut():
        top = os.open(data, os.O_RDONLY | os.O_DIRECTORY)
        try:
            assert os.path.ismount(data) and os.major(os.fstat(top).st_dev) == _LOOP_DEVICES  # noqa: ASYNC240
            fcntl.ioctl(top, _SHUT_DOWN, _WITHOUT_FLUSHING.to_bytes(4, sys.byteorder))
        finally:
            os.close(top)
        async with lab.machine.down(lab.machine.nodes.values()):
            await run("umount", data)
            await run("mount", "-o", "loop,noinit_itable", image, data)

    async with lab.machine.down(lab.machine.nodes.values()):
        await run("mkfs.ext4", "-q", "-J", "size=64", "-E", "lazy_itable_init=1", image, "16G")
        await run("mount", "-o", "loop,noinit_itable", image, data)
    try:
        yield cut
    finally:
        async with lab.machine.down(lab.machine.nodes.values()):
            await run("umount", data)
            for node in lab.machine.nodes.values():
                await node.spoil_disk("empty")


async def checkpoints_through_power_cuts(lab):
    """Every member loses what it has not synced, at one moment. Only root can mount the disk."""
    async with _disk_of_its_own(lab) as cut, founded(lab, sabotage.HURRY + sabotage.ERASE):
        heirs, over = Heirs(lab), asyncio.Event()
        working = asyncio.create_task(heirs.until(over.is_set))
        for _ in range(5):
            goal = heirs.forks + random.randint(5, 15)
            await lab.until(lambda goal=goal: heirs.forks > goal or working.done())
            await cut()
        over.set()
        await asyncio.wait_for(working, FINISH_S)
        await heirs.check("after five power cuts")
        await heirs.finish()


PROBES = [shared_checkpoints, checkpoints_through_power_cuts]
