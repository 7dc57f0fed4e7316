"""Stamps on each ledger the numbers that decide where a session is stored."""

import asyncio
import itertools
import logging
from collections.abc import Sequence

from msgspec import Struct

from stoker.errors import ConfigError
from stoker.ledger.interface import Guard, Ledger, LedgerUnavailable, Put, Range
from stoker.protocol import stored

log = logging.getLogger(__name__)

_KEY = b"cluster/shape"
_RETRY_S = 0.1


class Shape(Struct, frozen=True):
    shards: int
    ledgers: int
    position: int

    def __str__(self) -> str:
        return f"ledger {self.position + 1} of {self.ledgers} with shards = {self.shards}"


async def check_shape(ledgers: Sequence[Ledger], shards: int) -> None:
    """Wait for the ledgers, and refuse a configuration that would look for sessions elsewhere."""
    for position, ledger in enumerate(ledgers):
        wanted = Shape(shards, len(ledgers), position)
        found = await _stamp(ledger, wanted)
        if found != wanted:
            raise ConfigError(
                f"this data was created as {found}, and the configuration makes it {wanted}. "
                "These cannot change: restore the old values, or use a new data folder"
            )


async def _stamp(ledger: Ledger, shape: Shape) -> Shape:
    failures = itertools.count(1)
    while True:
        try:
            put = Put(_KEY, stored.encode(shape))
            done = await ledger.txn([Guard(_KEY, None)], [put], [Range.key(_KEY)])
            return stored.decode(done.reads[0][0][1], Shape)
        except LedgerUnavailable as error:
            if next(failures) % 100 == 50:
                log.warning("waiting for the ledger", extra={"cause": str(error)})
            await asyncio.sleep(_RETRY_S)
