"""One node, kept running as a service manager would, and what can be done to it."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil

from audit.plan import STOKER, UPGRADES
from audit.record import note, now
from stoker.ledger.binary import find_etcd

ROOT = Path(__file__).parents[1]
STOP_S = 30
QUOTA_PERIOD_S = 0.1
SKEW_S = 8
CALENDAR_SKEW_S = 90 * 86_400


def environment(source=""):
    """For a process that runs the release in `source`, or else this one."""
    paths = filter(None, [source, str(ROOT), os.environ.get("PYTHONPATH")])
    env = {**os.environ, "PYTHONPATH": os.pathsep.join(paths)}
    if source:  # A copy of the package is in no checkout, so it would not find that one's etcd.
        env["STOKER_ETCD"] = os.environ.get("AUDIT_OLDER_ETCD") or find_etcd()
    return env


class Node:
    def __init__(self, plan, place, prefix=()):
        self.name, self.role = place.name, place.role
        self.version, self.variables = "1", {"AUDIT_UPGRADING": plan.older}
        self.skew = str(SKEW_S) if plan.profile == "clocks" else ""
        if plan.profile == "calendar" and self.name == plan.names("host")[plan.seed % 3]:
            self.skew = str(CALENDAR_SKEW_S)
        self.source = plan.older if plan.profile in UPGRADES else ""
        self.disk = plan.folder / "data" / place.name
        self._old_disk = plan.folder / "data" / f"{place.name}.old"
        self._log = plan.folder / "records" / f"{place.name}.log"
        mock = [sys.executable, "-m", "audit.model", place.ip, str(place.ports[0])]
        node = [*STOKER, "node", str(plan.config), place.name]
        self.command = [*prefix, *(mock if place.role == "mock" else node)]
        self._log_read = 0
        self._process = None
        self._holds = 0
        self._pauses = {}
        self._disk_lock = asyncio.Lock()

    async def keep(self):
        try:
            while True:
                if self._process and not self._holds and self._process.poll() is not None:
                    note("exit", name=self.name, code=self._process.returncode)
                    self._process = None
                    await asyncio.sleep(1)
                if self._process is None and not self._holds:
                    self._start()
                self._note_errors()
                await asyncio.sleep(0.05)
        finally:
            _signal(self._pick("tree"), signal.SIGKILL)

    def _note_errors(self):
        """A node survives an error in its own code, which must fail the audit as an exit does."""
        with contextlib.suppress(FileNotFoundError), self._log.open("rb") as log:
            log.seek(self._log_read)
            for line in log:
                if b"internal error in" in line:
                    note("internal_error", name=self.name, line=line[:300].decode(errors="replace"))
            self._log_read = log.tell()

    def _start(self, *options):
        command = [*self.command, *options]
        if self.skew and "stoker" in command:
            at = command.index("stoker")
            command[at : at + 1] = ["audit.skewed", self.skew]
        with self._log.open("a") as log:
            self._process = psutil.Popen(
                command,
                env=environment(self.source) | {"AUDIT_VERSION": self.version} | self.variables,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        note(
            "start", name=self.name, version=self.version, source=self.source, pid=self._process.pid
        )

    async def replace(self, version):
        """In place, as a deploy does. Returns the old process's exit code, if it ends in time."""
        old, self.version = self._process, version
        self._start("--replace")
        await _gone([old], 3 * STOP_S)
        return old.poll()

    async def leave(self):
        """It drains, and is not started again."""
        async with self.down("main", gently=True):
            self._holds += 1

    def _pick(self, scope):
        """`main` is the node's own process, `children` those below it, and `tree` both.
        `blobs` is a member's blob server."""
        with contextlib.suppress(psutil.NoSuchProcess):
            if self._process and scope == "main":
                return [self._process]
            if self._process:
                children = self._process.children(recursive=True)
                if scope == "blobs":
                    return [each for each in children if each.name() != "etcd"]
                return {"children": children, "tree": [self._process, *children]}[scope]
        return []

    def kill_children(self, leaves=False, scope="children"):
        """With `leaves`, only those that have no children of their own."""
        children = self._pick(scope)
        _signal([each for each in children if not (leaves and _is_parent(each))], signal.SIGKILL)

    @contextlib.asynccontextmanager
    async def down(self, scope="tree", gently=False):
        self._holds += 1
        try:
            victims = self._pick(scope)
            _signal(victims, signal.SIGTERM if gently else signal.SIGKILL)
            await _gone(victims, STOP_S if gently else None)
            _signal(victims, signal.SIGKILL)
            with self.out(scope == "tree"):
                yield
        finally:
            self._holds -= 1
            if self._process and self._process.poll() is not None:
                self._process = None

    @contextlib.asynccontextmanager
    async def paused(self, scope="tree", only=lambda pid: True):
        victims, process = [each for each in self._pick(scope) if only(each.pid)], self._process
        for each in victims:
            self._pauses[each] = self._pauses.get(each, 0) + 1
        _signal(victims, signal.SIGSTOP)
        try:
            whole = scope == "tree" and len(victims) > 1
            with self.out(whole, lambda: process is self._process):
                yield
        finally:
            for each in victims:
                self._pauses[each] -= 1
            _signal([each for each in victims if not self._pauses[each]], signal.SIGCONT)

    async def starve(self, share):
        """Its main process runs for only that share of each period, as under a cgroup's quota."""
        while True:
            async with self.paused("main"):
                await asyncio.sleep(QUOTA_PERIOD_S * (1 - share))
            await asyncio.sleep(QUOTA_PERIOD_S * share)

    @contextlib.contextmanager
    def out(self, certain=True, still=lambda: True):
        """Notes a span in which this node certainly took no part in anything."""
        since = now()
        try:
            yield
        finally:
            if certain and still():
                note("out", name=self.name, since=since)

    async def copy_disk(self):
        async with self._disk_lock, self.paused():
            shutil.rmtree(self._old_disk, ignore_errors=True)
            command = ["cp", "-a", "--sparse=always", self.disk, self._old_disk]
            copy = await asyncio.create_subprocess_exec(*command, stderr=subprocess.DEVNULL)
            await copy.wait()

    async def spoil_disk(self, how):
        """`empty`, `old` (the last copy) or `torn` (noise in the log). The node must be down."""
        async with self._disk_lock:
            if how == "torn":
                for path in sorted(self.disk.rglob("*.wal"))[-1:]:
                    with path.open("r+b") as file:
                        file.seek(20_000)
                        file.write(os.urandom(4096))
                return
            shutil.rmtree(self.disk, ignore_errors=True)
            if how == "old" and self._old_disk.exists():
                self._old_disk.rename(self.disk)


def _signal(processes, number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def _is_parent(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return bool(process.children())
    return False


def _alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        zombie = process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1
        return process.is_running() and not zombie
    return False


async def _gone(processes, limit_s):
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(limit_s):
            while any(map(_alive, processes)):  # noqa: ASYNC110
                await asyncio.sleep(0.01)
