"""Stamps on each ledger the numbers that decide where a session is stored."""

import logging
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar

from msgspec import Struct

from stoker.errors import ConfigError
from stoker.ledger.interface import Guard, Ledger, LedgerUnavailable, Put, Range
from stoker.ledger.retry import patiently
from stoker.protocol import stored

log = logging.getLogger(__name__)

T = TypeVar("T")

SHAPE_KEY = b"cluster/shape"
_COMPLAINT_GAP_S = 5.0


class Shape(Struct, frozen=True, omit_defaults=True):
    shards: int
    ledgers: int
    position: int
    restoring: str = ""
    """Names the restore that has begun and not finished."""

    def __str__(self) -> str:
        return f"ledger {self.position + 1} of {self.ledgers} with shards = {self.shards}"

    def require(self, wanted: "Shape") -> None:
        if self.restoring:
            raise ConfigError("a restore into this ledger has not finished: wait, or run it again")
        if self != wanted:
            raise ConfigError(
                f"this data was created as {self}, and the configuration makes it {wanted}. "
                "These cannot change: put the old values back, or use a new data folder"
            )


async def check_shape(ledgers: Sequence[Ledger], shards: int) -> None:
    """Wait for the ledgers, and refuse a configuration that would look for sessions elsewhere."""
    for position, ledger in enumerate(ledgers):
        wanted = Shape(shards, len(ledgers), position)
        (await stamp_once(ledger, SHAPE_KEY, wanted)).require(wanted)


async def stamp_once(ledger: Ledger, key: bytes, value: T) -> T:
    """Store the value unless the key has one, and return what it then has."""
    write = partial(
        ledger.txn, [Guard(key, None)], [Put(key, stored.encode(value))], [Range.key(key)]
    )
    return stored.decode((await until_answered(write)).reads[0][0][1], type(value))


async def until_answered(call: Callable[[], Awaitable[T]]) -> T:
    """Repeat a call for as long as the ledger takes to come up, and log why it has not."""
    while True:
        try:
            return await patiently(call, _COMPLAINT_GAP_S)
        except LedgerUnavailable as error:
            log.warning("waiting for the ledger", extra={"cause": str(error)})
