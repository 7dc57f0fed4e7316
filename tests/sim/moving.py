"""A trial in which the plan keeps changing, and faults lie in wait for each step of a move."""

import asyncio
from contextlib import ExitStack, suppress
from unittest.mock import patch

from stoker.errors import Unavailable
from stoker.host.moving.plan import PLAN_SETTING, CellPlan
from stoker.membership import Membership
from stoker.protocol import stored
from tests.sim.crossings import Crossings
from tests.sim.trial import STORM_S, Trial, run_trial

CELLS, SHARDS = 3, 6
SETTLE_WITHIN_S = 180.0
KNOBS = {
    "stoker.host.moving.cleanup.ABANDON_AFTER_S": 8.0,
    "stoker.host.moving.transfer.ROOM_BYTES": 2000,
    "stoker.host.moving.transfer.CLEAR_SHARDS": 2,
}


async def set_plan(cluster, cells, cell=0):
    """As a command does that reaches one ledger. The hosts pass it on."""
    membership = Membership(cluster.ledgers[cell].store, str(cluster.wall()))
    await membership.settings.change(PLAN_SETTING, stored.encode(CellPlan(cells)), cluster.wall())


class MovingTrial(Trial):
    def __init__(self, seed):
        super().__init__(seed, hosts=2, shards=SHARDS, cells=CELLS)
        self.crossings = Crossings(self.cluster, CELLS, self.evidence)
        self.plan = tuple(shard % CELLS for shard in range(SHARDS))

    async def storm(self):
        rng, until_s = self.rng, self.now() + STORM_S
        share = rng.choice((0, 0.1, 0.3))
        async with asyncio.TaskGroup() as group:

            def on_step(cell, step):
                if self.now() < until_s and rng.random() < share:
                    group.create_task(self.ambush(cell, step))

            self.crossings.on_step = on_step
            if rng.random() < 0.7:
                group.create_task(super().storm())
            while self.now() < until_s:
                self.plan = tuple(rng.choices(rng.sample(range(CELLS), 2), k=SHARDS))
                self.note("plan", self.plan)
                with suppress(Unavailable):
                    await set_plan(self.cluster, self.plan, rng.randrange(CELLS))
                await asyncio.sleep(rng.uniform(1, 9))

    async def ambush(self, cell, step):
        """Just as a head has changed, and before its writer knows."""
        rng, cell = self.rng, self.rng.choice((cell, *range(CELLS)))
        do, for_s = rng.choice(("kill", "pause", "pause", "isolate", "")), rng.choice((0.2, 3, 12))
        self.note("at", *step, "in cell", cell)
        if do:
            nodes = self.cluster.config.of_cell(cell).nodes
            hosts = rng.sample(
                [it.name for it in nodes if it.role == "host"], rng.choice((1, 1, 2))
            )
            return await self.harm(do, "host", hosts, for_s)
        with self.cluster.ledgers[cell].without(rng.sample(range(3), rng.randint(1, 3))):
            await asyncio.sleep(for_s)

    async def _expect_nothing_held(self):
        """And that the shards follow the plan, and leave nothing behind."""
        until_s = self.now() + SETTLE_WITHIN_S
        while (left := self._unsettled()) and self.now() < until_s:  # noqa: ASYNC110
            await asyncio.sleep(1)
        self.evidence.expect("unsettled", self.plan, left, [])
        await super()._expect_nothing_held()

    def _unsettled(self):
        left = [
            (shard, states)
            for shard, home in enumerate(self.plan)
            if (states := self.crossings.states(shard))
            != ["open" if cell == home else "gone" for cell in range(CELLS)]
        ]
        for cell, ledger in enumerate(self.cluster.ledgers):
            names = ledger.disks.names() if ledger.disks else ledger.store.blobs.items
            left += [(cell, name) for name in names if self.plan[int(name.split("/")[0])] != cell]
        return left


def run_moving_trial(seed, kind=MovingTrial):
    with ExitStack() as turned:
        for name, value in KNOBS.items():
            turned.enter_context(patch(name, value))
        return run_trial(seed, kind.storm, kind=kind)
