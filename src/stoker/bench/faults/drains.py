"""Draining hosts, as an operator does in a deploy."""

import asyncio

from stoker.client import AsyncClient


async def drain(operator: AsyncClient, names: list[str], for_s: float | None) -> list[str]:
    """Returns the victims once it is undone. With no `for_s`, only cancelling ends it."""
    async with operator:
        for name in names:
            await operator.drain(name)
        await (asyncio.Event().wait() if for_s is None else asyncio.sleep(for_s))
        for name in names:
            await operator.drain(name, undo=True)
    return names
