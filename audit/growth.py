"""An operator who adds a cell during the faults, keeps moving shards, and retires the first."""

import asyncio
import contextlib
import itertools
import subprocess
import tomllib

import tomli_w

from audit.plan import STOKER
from audit.processes import environment
from audit.record import note

CAPACITIES = ("0=1 1=1", "0=0 1=1", "0=3 1=1")
PLAN_S = 15
RETIRE_S = 120


class Operator:
    def __init__(self, plan, wire, machine):
        self.plan, self.wire, self.machine = plan, wire, machine

    async def found(self):
        """The first cell starts on a file that has no other."""
        whole = self.plan.config.read_text()
        config = tomllib.loads(whole)
        first = {
            key: [it for it in config[key] if "cell" not in it] for key in ("ledgers", "nodes")
        }
        self.plan.config.write_text(tomli_w.dumps(config | first))
        async with self.without(1):
            await self.wire.ready()
            self.plan.config.write_text(whole)

    async def meddle(self):
        """A plan is often replaced before the shards have followed it."""
        await asyncio.sleep(5)
        await self._insist("add", "1", "--no-wait")
        for capacities in itertools.cycle(CAPACITIES):
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._insist("balance", *capacities.split()), PLAN_S)

    async def retire(self):
        async with asyncio.timeout(RETIRE_S):
            await self._insist("add", "1", "--no-wait")
            await self._insist("retire", "0")

    @contextlib.asynccontextmanager
    async def without(self, cell):
        hosts, names = self.wire.hosts, [p.name for p in self.plan.places if p.cell == cell]
        self.wire.hosts = {name: url for name, url in hosts.items() if name not in names}
        async with self.machine.down(map(self.machine.nodes.get, names)):
            yield
        self.wire.hosts = hosts

    async def _insist(self, verb, *arguments):
        command, code = [*STOKER, "cell", verb, self.plan.config, *arguments], None
        while code != 0:
            with (self.plan.folder / "records" / "operator.log").open("a") as log:
                process = await asyncio.create_subprocess_exec(
                    *command, stdout=log, stderr=subprocess.STDOUT, env=environment()
                )
            try:
                note("cells", verb=verb, arguments=arguments, code=(code := await process.wait()))
            finally:
                if process.returncode is None:
                    process.kill()
