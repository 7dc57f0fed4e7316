"""A step's request to a model server, as its driver keeps it."""

import asyncio
from math import inf

from msgspec import Struct

from stoker.control.blame import SUSPECT_CRASHES
from stoker.control.executors import Completion
from stoker.control.stalls import Silence
from stoker.protocol.deltas import Delta
from stoker.protocol.outcomes import Result, Suspicion
from stoker.protocol.steps import Run


class SentRequest(Struct, gc=False):
    run: Run
    completion: Completion
    reply: asyncio.Future[Result]
    suspicion: Suspicion
    began_s: float
    sent_s: float
    silence: Silence
    waited_s: float = 0.0
    heard: bool = False
    """Listeners have had the text of the reply that it is to end with."""
    copy: asyncio.Future[Result] | None = None
    """The same request, sent again to this server."""
    peers: tuple[str, ...] = ()
    """The peers that have been sent a copy."""
    noted: asyncio.Event | None = None
    """While the engine waits for the ledger to know of this attempt."""
    withheld: list[Delta] | None = None
    """The pieces that have come since it was asked to stop, while that is being looked into."""
    checked: bool = False
    """It has failed, and `reply` adds whether the server is to blame."""

    @property
    def may_be_copied(self) -> bool:
        return self.suspicion.crashes < SUSPECT_CRASHES

    @property
    def sent(self) -> int:
        """How many times it is in the engine now."""
        is_sent = self.sent_s < inf and not self.checked
        return is_sent + (self.copy is not None and not self.copy.done())

    def cancel(self) -> None:
        self.reply.cancel()
        if self.copy is not None:
            self.copy.cancel()
