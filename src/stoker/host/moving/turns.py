"""A cell receives shards from one host at a time, or its hosts would have too much to replay.

The turn is a key in the receiving cell's ledger. It only paces moves, which are safe without it.
"""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial
from itertools import count

from msgspec import DecodeError

from stoker.errors import ConfigError, Unavailable
from stoker.host.shards.heads import decode_head
from stoker.host.storage.records import HEADS
from stoker.ledger.interface import Guard, Ledger, LedgerUnavailable, Put, Range
from stoker.ledger.retry import with_retries
from stoker.protocol import stored

TURN_KEY = b"moving/turn"
ASK_S, RENEW_S, SILENCE_S = 0.1, 1.0, 5.0


@asynccontextmanager
async def turn(ledger: Ledger, me: str) -> AsyncIterator[None]:
    """Wait until nobody has the turn, or its holder is silent. Raises `LedgerUnavailable`."""
    now, serials = asyncio.get_running_loop().time, count()
    seen: bytes | None = None
    seen_s, mine = now(), False

    async def claim() -> bool:
        nonlocal seen, seen_s, mine
        guard = Guard(TURN_KEY, seen if mine or now() - seen_s > SILENCE_S else None)
        put = Put(TURN_KEY, stored.encode((me, next(serials))))
        (found,) = (await ledger.txn([guard], [put], [Range.key(TURN_KEY)])).reads
        if (value := dict(found).get(TURN_KEY)) != seen:
            seen, seen_s = value, now()
            mine = value is not None and stored.decode(value, tuple[str, int])[0] == me
        return mine

    async def renew() -> None:
        while True:
            await asyncio.sleep(RENEW_S)
            with suppress(LedgerUnavailable):
                await claim()

    while not await with_retries(claim, SILENCE_S):  # noqa: ASYNC110
        await asyncio.sleep(ASK_S)
    renewing = asyncio.create_task(renew())
    try:
        yield
    finally:
        renewing.cancel()
        with suppress(LedgerUnavailable):
            await ledger.txn([Guard(TURN_KEY, seen)], [Range.key(TURN_KEY)] if mine else [])


@asynccontextmanager
async def hold_moves(ledgers: Sequence[Ledger], me: str) -> AsyncIterator[None]:
    """Every shard is open in one cell, the same throughout the block, or it raises `Unavailable`.
    `me` is unique to the caller."""
    departures = partial(with_retries, partial(_departures, ledgers))
    async with AsyncExitStack() as turns:
        for ledger in ledgers if len(ledgers) > 1 else ():
            await turns.enter_async_context(turn(ledger, me))
        before = await departures()
        yield
        if await departures() != before:
            raise Unavailable("a shard has moved to another cell meanwhile")


async def _departures(ledgers: Sequence[Ledger]) -> set[tuple[int, bytes, int]]:
    """In which epoch each shard left each cell that it is not back in. Any move changes this."""
    found = set()
    for position, ledger in enumerate(ledgers if len(ledgers) > 1 else ()):
        for key, value in (await ledger.read([Range.prefix(HEADS)]))[0]:
            with suppress(DecodeError, ConfigError):  # A damaged head cannot move.
                if (head := decode_head(value)).state == "sealed":
                    raise Unavailable(f"a shard is still on its way to cell {head.cell}")
                if head.state != "open" and head.epoch:
                    found.add((position, key, head.epoch))
    return found
