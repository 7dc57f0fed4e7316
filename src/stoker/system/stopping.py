"""How long a node drains after it has been asked to stop. See journal/draining-at-a-signal.md."""

import asyncio
from collections.abc import Callable

STOP_S = 25.0
"""Kubernetes kills a process after 30 s, and systemd after 90 s."""
CALLS_S, SAVES_S = 20.0, 24.0
"""An instance node then gives up its running calls, and then the directories that are unsaved."""
NOTICE_S = 1.0
"""How long it may take to enrol as stopping, and then for every host to read that."""
_POLL_S = 0.02


async def wait_while(is_busy: Callable[[], object], until_s: float) -> None:
    now = asyncio.get_running_loop().time
    while is_busy() and now() < until_s:  # noqa: ASYNC110
        await asyncio.sleep(_POLL_S)
