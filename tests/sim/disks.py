"""Faults of the members' blob disks, and the checkers of what the store promises."""

import asyncio
from collections import Counter
from copy import deepcopy

from stoker.blobs.messages import DescribeBlobs
from stoker.blobs.names import is_whole

CATCH_UP_WITHIN_S = 120.0
SPARE_S = 25.0
"""A copy that was on its way when a disk was lost is made good by a later round."""


class DiskStorm:
    """Tell `note_commit` what the ledger names. One disk at a time loses data, as when an operator
    waits for `stoker ledger members`. All other faults overlap freely."""

    def __init__(self, disks, rng, expect, note=lambda *what: None):
        self.disks, self.rng, self.expect, self.note = disks, rng, expect, note
        self.named = Counter()
        self.spoiled = None
        self.images = {member: deepcopy(member.disk) for member in disks.members}
        self.frozen = {}
        """What the log of each member that lags still names."""

    def note_commit(self, named, freed):
        self.named.update(named)
        for name in freed:
            self.named[name] -= 1
            if not self.named[name]:
                del self.named[name]
        self.check(named)

    def check(self, names=None):
        """What the ledger names would outlast a power cut everywhere, and is not being deleted."""
        members = self.disks.members
        for name in self.named if names is None else names:
            copies = sum(each is self.spoiled or _keeps(each, name) for each in members)
            if copies <= len(members) // 2 or any(_deleted(each, name) for each in members):
                self.expect("lost_blob", name, f"{copies} safe copies", "a majority")

    async def watch(self):
        while True:
            await asyncio.sleep(0.5)
            self.check()
            for member, names in self.frozen.items():
                gone = [name for name in names if _deleted(member, name)]
                self.expect("unsafe_to_force", member.name, gone, [])

    async def storm(self, for_s):
        rng, now = self.rng, asyncio.get_running_loop().time
        kinds = [getattr(self, name) for name in dir(self) if name.startswith("fault_")]
        gap_s, until_s = rng.choice((1, 3, 8)), now() + for_s
        async with asyncio.TaskGroup() as faults:
            while (wait_s := rng.expovariate(1 / gap_s)) < until_s - now():
                await asyncio.sleep(wait_s)
                kind, member = rng.choice(kinds), rng.choice(self.disks.members)
                lasts_s = rng.choice((0.05, 1, 6)) * rng.uniform(0.7, 1.4)
                self.note(kind.__name__, member.name, f"for {lasts_s:.2f}")
                faults.create_task(kind(member, lasts_s))

    async def fault_power_cut(self, member, for_s):
        with member.stopped():
            self.images[member] = deepcopy(member.disk)
            await asyncio.sleep(for_s)

    async def fault_power_cut_everywhere(self, _, for_s):
        await asyncio.gather(*(self.fault_power_cut(it, for_s / 4) for it in self.disks.members))

    async def fault_slow_disk(self, member, for_s):
        member.slow_s = self.rng.choice((0.3, 10))
        await asyncio.sleep(for_s)
        member.slow_s = 0

    async def fault_full_disk(self, member, for_s):
        member.disk.full = True
        await asyncio.sleep(for_s)
        member.disk.full = False

    async def fault_lagging_log(self, member, for_s):
        """A forced start could take the ledger back to this member's log."""
        if not member.lags:
            member.lags, self.frozen[member] = True, list(self.named)
            await asyncio.sleep(for_s)
            member.lags = False
            del self.frozen[member]

    async def fault_spoiled_disk(self, member, for_s):
        if self.spoiled:
            return
        self.spoiled, how = member, self.rng.choice(("empty", "old", "corrupt"))
        self.disks.counters[f"disks_{how}"] += 1
        with member.stopped():
            if how == "corrupt":
                member.disk.corrupt(self.rng)
            else:
                member.disk = deepcopy(self.images[member]) if how == "old" else type(member.disk)()
                member.disk.full = False
            await asyncio.sleep(for_s)
        before = list(self.named)
        await self._until(lambda: _says_caught_up(member), member.name)
        lacking = member.store.lacking(name for name in before if name in self.named)
        absent = set(lacking) - set(member.disk.scan())
        self.expect("false_catch_up", member.name, sorted(absent), [])
        await self._until_whole([member], before)
        asyncio.get_running_loop().call_later(SPARE_S, setattr, self, "spoiled", None)

    async def expect_whole(self):
        """Once the faults have healed."""
        await self._until_whole(self.disks.members, list(self.named))

    async def _until_whole(self, members, names):
        async def whole():
            return all(_keeps(it, name) for it in members for name in names if name in self.named)

        await self._until(whole, ", ".join(member.name for member in members))

    async def _until(self, holds, label):
        for _ in range(int(CATCH_UP_WITHIN_S * 5)):
            if await holds():
                return
            await asyncio.sleep(0.2)
        self.expect("no_catch_up", label, "it lacks blobs", "all that the ledger names")


def _keeps(member, name):
    return (data := member.disk.after_any_power_cut(name)) is not None and is_whole(name, data)


def _deleted(member, name):
    return name not in member.store and not member.store.lacking([name])


async def _says_caught_up(member):
    process, state = member.process, (await member.server.answer(DescribeBlobs())).state
    return not process.dead and state.caught_up
