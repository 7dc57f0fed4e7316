"""A rolling deploy: every host, sandbox and model node stops and starts, a tenth at a time."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from stoker.bench.planning.layout import DEPLOY_WAVES


def waves(roles: Sequence[Sequence[str]]) -> list[list[str]]:
    """Each wave has a tenth of every role's nodes. Some have none of a role with under ten."""
    found: list[list[str]] = [[] for _ in range(DEPLOY_WAVES)]
    for names in roles:
        for index, name in enumerate(names):
            found[index * DEPLOY_WAVES // len(names)].append(name)
    return found


async def deploy(
    roles: Sequence[Sequence[str]], restart: Callable[[list[str]], Awaitable[None]], for_s: float
) -> list[str]:
    """A wave begins only when the one before it serves again, so this can outlast `for_s`."""
    loop = asyncio.get_running_loop()
    began_at = loop.time()
    for number, names in enumerate(waves(roles)):
        if names:
            await asyncio.sleep(began_at + for_s * number / DEPLOY_WAVES - loop.time())
            await restart(names)
    return [name for names in roles for name in names]
