"""Before a host serves, its cell gives up the shards that a ledger's old disk has brought back.

Hosts exit when their ledger goes back in time, so each passes here before it serves again.
"""

import asyncio
import logging
from collections.abc import Mapping
from contextlib import suppress
from functools import partial

from stoker.cluster.data.shape import until_answered
from stoker.errors import Unavailable
from stoker.host.moving.stale import drop_stale_shards, read_holdings
from stoker.host.moving.transfer import Overtaken
from stoker.ledger.interface import Guard, Items, Ledger, Put, read_key
from stoker.ledger.supervisor.admission import RESCUE
from stoker.ledger.supervisor.raft_membership import FOUNDING_KEY
from stoker.protocol import stored

log = logging.getLogger(__name__)

_CHECKED_KEY = b"moving/checked"
"""What the ledger's founding was when its heads were last compared with every other cell's."""
_ANSWER_S = 5.0
_WAITING = (
    "this cell's ledger was forced to start alone, so its hosts wait until cell %d says which "
    "shards it has. If that cell is gone for good, take it out of the cluster's file"
)


async def catch_up(ledger: Ledger, others: Mapping[int, Ledger]) -> None:
    """A cell starts while others are down, except for the first time after a forced start."""
    founding, checked = [
        await until_answered(partial(read_key, ledger, key)) for key in (FOUNDING_KEY, _CHECKED_KEY)
    ]
    was_forced = founding not in (None, checked) and RESCUE in stored.decode(founding or b"", str)
    await asyncio.gather(*(_compare(ledger, *it, insist=was_forced) for it in others.items()))
    if founding and was_forced:
        note = [Guard(FOUNDING_KEY, founding)], [Put(_CHECKED_KEY, founding)]
        with suppress(Unavailable):  # The next host then compares them again.
            await ledger.txn(*note)


async def _compare(ledger: Ledger, cell: int, other: Ledger, insist: bool) -> None:
    while (theirs := await _holdings(other)) is None:
        if not insist:
            return
        log.warning(_WAITING, cell)
        await asyncio.sleep(_ANSWER_S)
    while True:  # The cell's other hosts may be deleting the same copies.
        with suppress(Overtaken):
            return await until_answered(partial(drop_stale_shards, ledger, theirs, cell))


async def _holdings(other: Ledger) -> list[Items] | None:
    with suppress(Unavailable, TimeoutError):
        return await asyncio.wait_for(read_holdings(other), _ANSWER_S)
    return None
