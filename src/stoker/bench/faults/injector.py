"""Does each fault of a scenario to real processes, and undoes it."""

import asyncio
import signal
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from random import Random
from typing import Protocol, Self

from stoker.bench.faults.disks import Disks
from stoker.bench.faults.network import NamespaceNetwork
from stoker.bench.faults.privacy import CUTS
from stoker.bench.faults.starving import SHARE, UsualCpu, starving
from stoker.bench.faults.victims import find_victims
from stoker.bench.planning.layout import PlannedFault
from stoker.bench.planning.scenario import Fault
from stoker.cluster.machine.local import Launch, LocalCluster
from stoker.cluster.machine.processes import ChildProcess
from stoker.net.ports import LOOPBACK


class Processes(Protocol):
    children: dict[str, ChildProcess]

    def start(self, name: str, /) -> None: ...
    def kill(self, name: str, /) -> None: ...
    def signal(self, name: str, number: int, /) -> None: ...


class Injector:
    """Faults may overlap: a process comes back when the last fault that holds it is undone."""

    def __init__(
        self, planned_faults: Sequence[PlannedFault], names: Sequence[str], seed: int, folder: Path
    ) -> None:
        self._actions = {planned_fault.fault.do for planned_fault in planned_faults}
        self._names = names
        self._seed = seed
        self._network = NamespaceNetwork(names) if self._actions & set(CUTS) else None
        self._disks = Disks(folder)
        self._stack = ExitStack()
        self._usual_cpu = UsualCpu()
        self._dead: Counter[str] = Counter()
        self._paused: Counter[str] = Counter()

    async def __aenter__(self) -> Self:
        with ExitStack() as stack:
            if self._network:
                stack.callback(self._network.close)
                self._network.open()
            for name in self._names:
                if "fill-disk" in self._actions and name.startswith("ledger-"):
                    stack.enter_context(self._disks.fillable(name))
            self._stack = stack.pop_all()
        return self

    async def __aexit__(self, *exception: object) -> None:
        self._stack.close()

    def ip_of(self, name: str) -> str:
        return self._network.addresses[name] if self._network else LOOPBACK

    def launch(self, name: str) -> Launch:
        prefix = list(self._network.prefix(name)) if self._network else []
        if "slow-disk" in self._actions and name.startswith("ledger-"):
            prefix += self._disks.slowable(name)
        return Launch(prefix)

    async def begin(self, cluster: LocalCluster, standins: Processes) -> None:
        if "starve" in self._actions:
            self._usual_cpu.read(cluster.children | standins.children)
            watching = self._usual_cpu.watch(lambda: cluster.children | standins.children)
            self._stack.callback(asyncio.create_task(watching).cancel)
        if "rollback" in self._actions:  # Copy each disk as a crash at this moment would leave it.
            for name in cluster.members:
                with self._pausing(name, cluster):
                    await asyncio.to_thread(self._disks.copy, name)
            await cluster.wait_ready()

    async def planned_fault(
        self,
        planned_fault: PlannedFault,
        cluster: LocalCluster,
        standins: Processes,
        for_s: float | None,
    ) -> list[str]:
        """Returns the victims once it is undone. With no `for_s`, only cancelling ends it."""
        fault = planned_fault.fault
        rng = Random(repr((self._seed, fault.at_s, fault.do, fault.target)))
        victims = await find_victims(planned_fault, cluster, rng)
        owners = {name: standins if name.startswith("standins-") else cluster for name in victims}
        with ExitStack() as undo:
            if fault.do in CUTS:
                assert self._network is not None
                undo.enter_context(self._network.dropping(self._cut_pairs(fault, victims)))
            elif fault.do == "pause":
                for name, owner in owners.items():
                    undo.enter_context(self._pausing(name, owner))
            elif fault.do == "starve":
                for name, owner in owners.items():
                    if child := owner.children.get(name):  # Another fault may have killed it.
                        cores = SHARE * self._usual_cpu.cores(name, child)
                        paused = partial(self._paused.__getitem__, name)
                        undo.enter_context(starving(child, cores, paused))
            elif fault.do == "slow-disk":
                for name in victims:
                    undo.enter_context(self._disks.slow(name))
            else:
                for name, owner in owners.items():
                    undo.enter_context(self._keeping_down(name, owner))
                    await self._harm(fault, name, owner, undo)
            await (asyncio.Event().wait() if for_s is None else asyncio.sleep(for_s))
        return victims

    async def restart(self, cluster: LocalCluster, in_place: bool, names: list[str]) -> None:
        """SIGTERM each, start it again as soon as it has ended, and wait until all are ready.
        With `in_place`, nodes of instances are replaced instead."""
        roles = {node.name: node.role for node in cluster.config.nodes}

        async def one(name: str) -> None:
            if in_place and roles[name] == "instances":
                return await cluster.replace(name)
            with self._keeping_down(name, cluster):
                await cluster.stop(name)

        await asyncio.gather(*map(one, names))
        await cluster.wait_ready(None, names)

    async def _harm(self, fault: Fault, name: str, owner: Processes, undo: ExitStack) -> None:
        if fault.do == "fill-disk":
            undo.enter_context(self._disks.full(name))
            return
        owner.kill(name)
        if fault.loses_disk:
            lose: Callable[[str], None]
            lose = self._disks.wipe if fault.do == "wipe" else self._disks.roll_back
            await asyncio.to_thread(lose, name)

    def _cut_pairs(self, fault: Fault, victims: list[str]) -> list[tuple[str, str]]:
        """A model server stays in reach of its own controller, as on one machine."""
        together = victims if fault.target in (None, "model") else []
        outward = [
            (victim, name) for victim in victims for name in self._names if name not in together
        ]
        return outward if fault.do == "mute" else outward + [(b, a) for a, b in outward]

    @contextmanager
    def _pausing(self, name: str, owner: Processes) -> Iterator[None]:
        self._paused[name] += 1
        self._signal(name, owner, signal.SIGSTOP)
        try:
            yield
        finally:
            self._paused[name] -= 1
            if not self._paused[name]:
                self._signal(name, owner, signal.SIGCONT)

    @contextmanager
    def _keeping_down(self, name: str, owner: Processes) -> Iterator[None]:
        """Nothing is started again if the run has ended meanwhile."""
        self._dead[name] += 1
        yield
        self._dead[name] -= 1
        if not self._dead[name]:
            owner.start(name)
            if self._paused[name]:
                self._signal(name, owner, signal.SIGSTOP)

    def _signal(self, name: str, owner: Processes, number: int) -> None:
        with suppress(KeyError):  # Another fault has killed it.
            owner.signal(name, number)
