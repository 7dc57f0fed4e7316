"""Families of agents, deep or wide, whose members return, fail, restart and are cancelled.

A caller chooses each child's fate, so it knows the only ways in which that child may end.
"""

import asyncio
import contextlib

import stoker
from audit.record import note

DEPTH_MAX = 24
WIDE = 130
"""More than a host launches at once."""
FATES = {"return": 6, "fail": 2, "restart": 2, "hang": 2, "linger": 1, "careless": 1, "nap": 0.02}
"""One that hangs waits to be cancelled. One that lingers catches that, and works on. One that is
careless returns without awaiting a call that fails."""
NAP_S = 35
"""Long enough to end the turn, so that the session may leave memory with its family alive."""
_ENDLESS = ("hang", "linger")
_FAILING = ("fail", "careless")


class Family:
    """The children of one agent."""

    def __init__(self, moves):
        self.moves, self.me, self.dice = moves, moves.me, moves.dice

    async def begin(self):
        depth, width = self.dice.choices(
            [(self.dice.randint(4, DEPTH_MAX), 1), (3, 2), (2, 4), (1, WIDE)], [4, 4, 4, 0.7]
        )[0]
        return await self.bring_up(depth, width)

    async def bring_up(self, depth, width, abandon=False):
        """With `abandon` it waits only a moment, and the caller must then raise."""
        given = self.moves.tool(may=["Cancelled"] * abandon, seconds=0)
        grouped = self.dice.random() < 0.3
        weights = FATES if self.moves.modern else FATES | {"careless": 0}
        fates = self.dice.choices([*weights], [*weights.values()], k=width)
        patience_s = self.dice.choice([0, 0.01, 0.1, 0.5, 2])
        hasty = abandon or grouped or self.dice.random() < 0.15
        children = [self._bear(given, fate, depth - 1, width, hasty) for fate in fates]
        if abandon:
            await asyncio.wait(children, timeout=patience_s)
            return []
        if grouped:
            await _as_a_group(children, patience_s)
        else:
            await asyncio.wait(children, timeout=patience_s)
        for child, fate in zip(children, fates, strict=True):
            if hasty or fate in _ENDLESS:
                child.cancel()
        return await self.me.settle(children)

    def _bear(self, given, fate, depth, width, hasty):
        label = self.me.label()
        may = ["Cancelled"] * (hasty or fate in _ENDLESS) + ["ValueError"] * (fate in _FAILING)
        child = self.moves.parts.kin(label, given, fate, depth, width)
        return self.me.watch(label, child, [given], may)

    async def live(self, name, fate, depth, width, life):
        """One life of one child. Each says when it begins and when it has cleaned up."""
        moves, values = self.moves, []
        self.me.emit(born=name)
        try:
            if depth and (fate != "restart" or self.dice.random() < 0.4):
                values += await self.bring_up(depth, width, abandon=fate == "fail")
            elif width < WIDE or self.dice.random() < 0.1:
                values += await self.dice.choice([moves.state, moves.chat, moves.diamond])()
            await self._meet(fate)
        finally:
            try:
                await asyncio.wait([moves.tool(seconds=0)])
            finally:
                self.me.emit(left=name, values=values)
        if fate == "restart" and life < 2:
            stoker.restart(name, moves.tool(seconds=0), fate, depth // 2, width, life + 1)
        value = f"{name}#{stoker.uuid().hex[:10]}"
        note("made", value=value, fail=fate in _FAILING, own=True)
        if fate == "careless":
            moves.parts.work(self.me.label(), [], moves.seconds() % 1, 0, 1.0)
        if fate == "fail":
            raise ValueError(value)
        return value

    async def _meet(self, fate):
        if fate == "nap":
            await asyncio.sleep(NAP_S)
        elif fate == "hang":
            await self.dice.choice([asyncio.sleep, self._toil])(3600)
        elif fate == "linger":
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.sleep(3600)
            await self.moves.diamond()

    async def _toil(self, seconds):
        await self.moves.tool(seconds=seconds)


async def _as_a_group(children, patience_s):
    """The first failure cancels the others."""

    async def wait_for(child):
        await child

    with contextlib.suppress(TimeoutError, ExceptionGroup):
        async with asyncio.timeout(patience_s), asyncio.TaskGroup() as group:
            for child in children:
                group.create_task(wait_for(child))
