"""Errors in Stoker's own code, or in a policy's, that cost one part of a node and not the node.

Whoever catches one must first discard the state that it may have left half changed. See
journal/containing-errors.md.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

logger = logging.getLogger(__name__)

LOG_MARK = "internal error in"
"""Tests and the audit fail if a node's log has this."""
RESTART_S = 2.0


@dataclass(slots=True)
class InternalErrors:
    """Shows each in the node's log, its metrics and `stoker status`."""

    node: str = ""
    counters: Counter[str] = field(default_factory=Counter)
    warnings: dict[str, str] = field(default_factory=dict)
    _counts: Counter[str] = field(default_factory=Counter)

    def report(self, part: str, consequence: str, subject: str = "") -> str:
        """Call this while handling the exception. Returns the warning, which stays until the node
        restarts. There is one for each `part`, so a name that users choose goes in `subject`."""
        self.counters["internal_errors"] += 1
        self._counts[part] += 1
        if subject or self._counts[part].bit_count() == 1:  # It may recur at every tick.
            logger.exception("%s %s", LOG_MARK, f"{part}: {subject}" if subject else part)
        warning = f"{self.node} had an {LOG_MARK} {part}, so {consequence}. Its log has the cause."
        self.warnings[f"error in {part}"] = warning
        return warning

    async def keep_running(self, part: str, run: Callable[[], Awaitable[None]]) -> None:
        """Run a background task, and start it again after an error. It must be one that works
        from what the ledger holds, and that may be stopped at any point."""
        while True:
            try:
                return await run()
            except Exception:
                self.report(part, "it starts that work again")
            await asyncio.sleep(RESTART_S)
