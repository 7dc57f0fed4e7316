"""Stamps on each ledger the numbers that decide where a session is stored."""

import logging
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import ClassVar, TypeVar

from msgspec import Struct

from stoker.errors import ConfigError
from stoker.ledger.interface import Guard, Ledger, LedgerUnavailable, Put, Range, read_key
from stoker.ledger.retry import with_retries
from stoker.protocol import stored

log = logging.getLogger(__name__)

T = TypeVar("T")

SHAPE_KEY = b"cluster/shape"
_COMPLAINT_GAP_S = 5.0


class Shape(Struct, frozen=True, omit_defaults=True):
    stored_format: ClassVar[int] = stored.FORMAT
    """Always the newest, so that an earlier release's commands stop at this ledger."""
    shards: int
    ledgers: int
    """How many cells the cluster began with, or 0 for a cell that was added."""
    position: int
    """The ledger's cell."""
    restoring: str = ""
    """Names the restore that has begun and not finished."""

    def require(self, shards: int, cell: int) -> None:
        if self.restoring:
            raise ConfigError("a restore into this ledger has not finished: wait, or run it again")
        if (self.shards, self.position) != (shards, cell):
            raise ConfigError(
                f"this data was created as cell {self.position} with shards = {self.shards}, and "
                f"the configuration makes it cell {cell} with shards = {shards}. "
                "These cannot change: put the old values back, or use a new data folder"
            )


async def check_shape(ledgers: Sequence[Ledger], shards: int) -> None:
    """Wait for the ledgers of cells 0 and up, and refuse a configuration that would look for
    sessions elsewhere. The first one's stamp settles which cells found the cluster."""
    founders = len(ledgers)
    for cell, ledger in enumerate(ledgers):
        shape = await stamp_once(
            ledger, SHAPE_KEY, Shape(shards, founders * (cell < founders), cell)
        )
        shape.require(shards, cell)
        if (founders := founders if cell else shape.ledgers) > len(ledgers):
            raise ConfigError(
                f"this data was created with {founders} cells, which cannot change in this way: "
                "put the others back in the configuration"
            )


async def read_shape(ledger: Ledger) -> Shape:
    """Read the shape of a ledger that has been stamped."""
    return stored.decode(await read_key(ledger, SHAPE_KEY) or b"", Shape)


async def renew_format(ledger: Ledger) -> None:
    """Store the shape in this release's format, before a host writes anything else in it."""
    stamp = await read_key(ledger, SHAPE_KEY) or b""
    if (renewed := stored.encode(stored.decode(stamp, Shape))) != stamp:
        await ledger.txn([Guard(SHAPE_KEY, stamp)], [Put(SHAPE_KEY, renewed)])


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
            return await with_retries(call, _COMPLAINT_GAP_S)
        except LedgerUnavailable as error:
            log.warning("waiting for the ledger", extra={"cause": str(error)})
