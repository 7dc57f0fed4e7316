"""A whole cluster on this machine, each node its own process."""

import asyncio
import copy
import os
import sys
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple, Self

import aiohttp
from msgspec.structs import replace

from stoker.cluster.configuration.configfile import write_config
from stoker.cluster.machine.processes import ChildProcess
from stoker.cluster.nodes.runtime import HASH_SEED, START_ENV
from stoker.config import ClusterConfig
from stoker.errors import ConfigError, Unavailable
from stoker.ledger.binary import find_etcd
from stoker.ledger.etcd import EtcdLedger
from stoker.net.tls import client_context
from stoker.system.stopping import STOP_S

_POLL_S = 0.05


class Launch(NamedTuple):
    """How one node is started."""

    prefix: Sequence[str] = ()
    """A command that execs the rest, such as `ip netns exec NAME`."""
    env: Mapping[str, str] = {}


class LocalCluster:
    """Runs a configuration, usually from `layout.plan`.

    `async with` starts everything, waits until it is ready, and stops it at the end. A name is a
    node's or a ledger member's; a member's process is its supervisor, with etcd as its child. The
    data folder gets `file`, `logs/NAME.log` and a folder for each name that needs one.
    With no ledgers it is embedded: the first node's process runs them all, on SQLite.
    """

    def __init__(
        self,
        config: ClusterConfig,
        *,
        env: Mapping[str, str] | None = None,
        launches: Mapping[str, Launch] | None = None,
        file: str = "cluster.toml",
        logs: Path | None = None,
    ) -> None:
        self.data = Path(config.data).resolve()
        self.config = replace(config, data=str(self.data))
        self.config_path = self.data / file
        self._logs = logs or self.data / "logs"
        self.members = [member.name for ledger in config.ledgers for member in ledger.members]
        self.nodes = [node.name for node in config.nodes[: None if config.ledgers else 1]]
        self.children: dict[str, ChildProcess] = {}
        """The last start of each name, but for those stopped or killed through this object."""
        self.replaced: list[tuple[str, ChildProcess]] = []
        self._env = env or {}
        self._written: ClusterConfig | None = None
        self.launches = dict(launches or {})

    @property
    def urls(self) -> list[str]:
        """Where the hosts serve clients."""
        return [self.url(node.name) for node in self.config.nodes if node.role == "host"]

    def url(self, name: str) -> str:
        scheme = "https" if self.config.tls else "http"
        return f"{scheme}://{next(node.http for node in self.config.nodes if node.name == name)}"

    async def __aenter__(self) -> Self:
        try:
            self.start()
            await self.wait_ready()
        except BaseException:
            await self.stop()
            raise
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.stop()

    def start(self, *names: str) -> None:
        """Start these, or everything, unless it runs. A killed one comes back on its old data."""
        if self.members:
            find_etcd()
        for name in names or self.members + self.nodes:
            if name not in self.children or self.children[name].exit_code is not None:
                self.children[name] = self._spawn(name, *([] if self.members else ["--embedded"]))

    def _spawn(self, name: str, *options: str) -> ChildProcess:
        if self.config != self._written:  # A restart must not undo an operator's edit of the file.
            write_config(self.config, self.config_path)
            self._written = copy.deepcopy(self.config)
        launch = self.launches.get(name, Launch())
        return ChildProcess(
            [sys.executable, "-P", "-m", "stoker", "node", str(self.config_path), *options, name],
            self._logs / f"{name}.log",
            {**START_ENV, **os.environ, **HASH_SEED, **self._env, **launch.env},
            launch.prefix,
        )

    async def replace(self, name: str) -> None:
        """Replace a node of instances in place. Its old process ends by itself, in `replaced`."""
        from stoker.cluster.nodes.replacing import serving_pid

        new = self._spawn(name, "--replace")
        try:
            while serving_pid(self.config, name) != new.pid:
                if new.exit_code is not None:
                    raise ConfigError(f"{name} has not been replaced:\n{new.log_tail()}")
                await asyncio.sleep(_POLL_S)
        except BaseException:
            new.kill()
            raise
        self.replaced.append((name, self.children[name]))
        self.children[name] = new

    def _kill_replaced(self, *names: str) -> None:
        for name, child in self.replaced:
            if name in names:
                child.kill()

    def kill(self, name: str) -> None:
        """SIGKILL it and its descendants."""
        if child := self.children.pop(name, None):
            child.kill()
        self._kill_replaced(name)

    def signal(self, name: str, number: int) -> None:
        """Signal it and its descendants, as with SIGSTOP and SIGCONT."""
        self.children[name].signal(number)

    def pids(self, *names: str) -> list[int]:
        """The live processes of these, or of everything, with their descendants."""
        chosen = (self.children[name] for name in names or self.children if name in self.children)
        return [pid for child in chosen for pid in child.pids()]

    async def stop(self, *names: str) -> None:
        """SIGTERM these, or everything, the ledger last."""
        for wave, drain_s in (self.nodes, STOP_S), (self.members, 0.0):
            chosen = [name for name in wave if name in self.children and name in (names or wave)]
            await asyncio.gather(*(self.children.pop(name).stop(drain_s) for name in chosen))
            self._kill_replaced(*chosen)

    def check(self) -> None:
        """Raise if a process has ended by itself."""
        for name, child in self.children.items():
            if child.exit_code is not None:
                raise ConfigError(
                    f"{name} exited with code {child.exit_code}. The end of {child.log}:\n"
                    f"{child.log_tail()}"
                )

    async def ledger_leader(self, cluster: int = 0) -> str | None:
        ledger = EtcdLedger(self.config.ledgers[cluster], self.config.tls)
        try:
            return next((m.name for m in (await ledger.health()).members if m.leader), None)
        finally:
            await ledger.close()

    async def wait_ready(
        self, timeout_s: float | None = 120.0, names: Sequence[str] | None = None
    ) -> None:
        """Wait until every started ledger member votes and every started node says `/ready`, or
        those of them in `names`."""
        waiting = dict.fromkeys(name for name in self.children if names is None or name in names)
        if waiting and not self.members:  # One process runs them all.
            waiting = dict.fromkeys(node.name for node in self.config.nodes)
        try:
            async with asyncio.timeout(timeout_s):
                await self._wait_for_members(waiting)
                await self._wait_for_nodes(waiting)
        except TimeoutError:
            raise Unavailable(
                f"not ready after {timeout_s:g} s: {', '.join(waiting)}. See {self._logs}"
            ) from None

    async def _wait_for_members(self, waiting: dict[str, None]) -> None:
        for config in self.config.ledgers:
            ledger = EtcdLedger(config, self.config.tls)
            try:
                while any(member.name in waiting for member in config.members):
                    members = (await ledger.health()).members
                    led = any(member.leader for member in members)
                    voting = (m.name for m in members if led and m.up and not m.learner)
                    await self._note_ready(waiting, voting)
            finally:
                await ledger.close()

    async def _wait_for_nodes(self, waiting: dict[str, None]) -> None:
        tls = client_context(self.config.tls) if self.config.tls else True
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=5)) as http:
            for node in self.config.nodes:
                while node.name in waiting:
                    try:
                        if node.http:
                            url = f"{self.url(node.name)}/ready"
                            await http.head(url, ssl=tls, raise_for_status=True)
                        del waiting[node.name]
                    except (aiohttp.ClientError, TimeoutError):
                        await self._note_ready(waiting, ())

    async def _note_ready(self, waiting: dict[str, None], ready: Iterable[str]) -> None:
        for name in ready:
            waiting.pop(name, None)
        self.check()
        await asyncio.sleep(_POLL_S)
