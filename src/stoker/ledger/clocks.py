"""Each member's supervisor writes its machine's time, for hosts to check their clocks against."""

import asyncio
import time
from contextlib import suppress

from stoker.ledger.interface import Ledger, LedgerUnavailable, Put
from stoker.protocol import stored

CLOCKS = b"ledger/clock/"
_PERIOD_S = 1.0


def clock_put(member: str, wall: float) -> Put:
    return Put(CLOCKS + member.encode(), stored.encode(wall))


async def keep_telling_time(ledger: Ledger, member: str) -> None:
    while True:
        await asyncio.sleep(_PERIOD_S)
        with suppress(LedgerUnavailable):
            await ledger.txn([], [clock_put(member, time.time())])
