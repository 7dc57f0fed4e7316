"""Before a host serves, its cell gives up the shards that a ledger's old disk has brought back.

Hosts exit when their ledger goes back in time, so each passes here before it serves again.
"""

import asyncio
import logging
from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractAsyncContextManager, suppress
from functools import partial
from itertools import chain

from stoker.cluster.data.departures import Departures
from stoker.cluster.data.shape import until_answered
from stoker.errors import Unavailable
from stoker.host.moving.stale import drop_stale_shards, read_holdings
from stoker.host.moving.transfer import Overtaken
from stoker.ledger.history import DOUBT_KEY, FOUNDING_KEY, new_doubt
from stoker.ledger.interface import Guard, Items, Ledger, Put, Range, Write
from stoker.ledger.supervisor.admission import RESCUE
from stoker.protocol import stored

log = logging.getLogger(__name__)

_CHECKED_KEY = b"moving/checked"
"""What the ledger's founding was when its heads were last compared with every other cell's."""
_ANSWER_S, _LOOK_S = 5.0, 10.0
_WAITING = (
    "this cell's ledger may have gone back in time, so its hosts wait until cell %d says which "
    "shards it has. If that cell is gone for good, take it out of the cluster's file"
)


async def catch_up(
    ledger: Ledger, others: Mapping[int, Ledger], departures: Sequence[Departures] = ()
) -> None:
    """A cell starts while others are down, unless its ledger may have gone back since it last
    heard from them all."""
    for each in departures:
        if await until_answered(partial(each.are_undone_in, ledger)):
            await until_answered(partial(ledger.txn, [], [new_doubt()]))
            each.save({})
    settling = await until_answered(partial(_settling, ledger))
    await asyncio.gather(*(_compare(ledger, *it, insist=bool(settling)) for it in others.items()))
    if settling:
        with suppress(Unavailable):  # The next host then compares them again.
            await ledger.txn(*settling)


async def keep_settling(
    ledger: Ledger, open_others: Callable[[], AbstractAsyncContextManager[Mapping[int, Ledger]]]
) -> None:
    """For a host that has served through a forced start. The doubt would otherwise last until some
    host next starts, which may be while another cell is down."""
    while True:
        await asyncio.sleep(_LOOK_S)
        with suppress(Unavailable):
            if settling := await _settling(ledger):
                async with open_others() as others:
                    for cell, other in others.items():
                        await drop_stale_shards(ledger, await read_holdings(other), cell)
                await ledger.txn(*settling)


async def _settling(ledger: Ledger) -> tuple[list[Guard], list[Write]] | None:
    """Return the transaction that ends the doubts about a ledger, if there are any."""
    keys = FOUNDING_KEY, DOUBT_KEY, _CHECKED_KEY
    found = dict(chain(*await ledger.read([*map(Range.key, keys)])))
    founding, doubt, checked = map(found.get, keys)
    writes: list[Write] = [Range.key(DOUBT_KEY)] if doubt else []
    if founding and founding != checked and RESCUE in stored.decode(founding, str):
        writes.append(Put(_CHECKED_KEY, founding))
    return ([Guard(FOUNDING_KEY, founding), Guard(DOUBT_KEY, doubt)], writes) if writes else None


async def _compare(ledger: Ledger, cell: int, other: Ledger, insist: bool) -> None:
    while (theirs := await _holdings(other)) is None:
        # A forced member, or another host, may have raised a doubt meanwhile.
        doubts = await until_answered(partial(_settling, ledger))
        if not (insist or doubts):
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
