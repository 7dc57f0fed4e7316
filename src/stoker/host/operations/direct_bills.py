"""Billing a host's direct calls, which are in no log.

An answer waits until its call is counted somewhere that outlasts the host. That is the ledger, or
while the ledger is slow or away, the host's disk, from which its next process sends the bills.
See journal/bugs/an-answer-beside-a-slow-ledger-was-not-billed.md.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import ClassVar

from msgspec import DecodeError, Struct

from stoker.context import Outbox
from stoker.errors import ConfigError, Unavailable
from stoker.host.operations.totals import PROGRESS
from stoker.host.storage.bills import BILLS, UsageCounts, pack
from stoker.ledger.interface import Guard, Ledger, Put, read_key
from stoker.protocol import stored
from stoker.protocol.outcomes import Timing

BILL_WAIT_S = 0.1
"""The longest that a direct call's answer waits for the ledger."""
SAVE_WAIT_S = 2.0
"""The longest that it then waits for the disk."""
BILL_GAP_S = 0.0025
"""A host rests this long between bills for each host, so that a cell writes 400 a second."""
BILL_RETRY_S, LAST_BILL_S = 1.0, 2.0


class _Unsent(Struct, frozen=True):
    """The bills that had yet to land, in order, and the host's receipt before the first of them."""

    stored_format: ClassVar[int] = 6
    receipt: bytes | None
    bills: list[tuple[bytes, bytes]]

    def after(self, receipt: bytes | None) -> list[Put]:
        """Return those that have still not landed, given the ledger's receipt."""
        receipts = [self.receipt, *(stored.encode(key) for key, _ in self.bills)]
        if receipt not in receipts:  # A later bill has landed, so these are from an old disk.
            return []
        return [Put(*each) for each in self.bills[receipts.index(receipt) :]]


class DirectBiller:
    def __init__(
        self,
        ledger: Ledger,
        host: str,
        incarnation: str,
        unbilled: UsageCounts,
        outbox: Outbox | None = None,
    ) -> None:
        self._ledger = ledger
        self._receipt = Guard(b"%b/%b" % (PROGRESS, host.encode()), None)
        """Names the last of this host's bills that is known to have landed."""
        self._incarnation = incarnation
        self._unbilled = unbilled
        self._outbox = outbox
        self._count = 0
        """How many bills it has made. The next one takes all that is unbilled."""
        self._bills: list[Put] = []
        """The first is sent again, unchanged, until it is known to have landed."""
        self._due = asyncio.Event()
        self._next: asyncio.Event | None = None
        """Releases the answers whose calls will be in the next bill."""
        self._is_slow = False
        self._save_due = asyncio.Event()
        self._next_save = asyncio.Event()
        """Releases the answers whose calls will be in the next write to the outbox."""

    async def recover(self) -> None:
        """Before the first call: take over the bills that an earlier process left unsent."""
        key = self._receipt.key
        self._receipt = Guard(key, await read_key(self._ledger, key))
        if self._outbox and (left := self._outbox.read()):
            with suppress(DecodeError, ConfigError):
                self._bills = stored.decode(left, _Unsent).after(self._receipt.value)

    async def bill(self, tenant: str, pool: str, timing: Timing) -> None:
        """Returns once the call's counts would outlast this process."""
        self._unbilled.count(tenant, pool, timing)
        self._due.set()
        number = self._count + 1
        if not self._is_slow:
            if self._next is None:
                self._next = asyncio.Event()
                asyncio.get_running_loop().call_later(BILL_WAIT_S, self._stop_waiting, self._next)
            await self._next.wait()
        has_landed = self._count > number or (self._count == number and not self._bills)
        if self._outbox and not has_landed:
            self._save_due.set()
            with suppress(TimeoutError):
                async with asyncio.timeout(SAVE_WAIT_S):
                    await self._next_save.wait()

    def _stop_waiting(self, billed: asyncio.Event) -> None:
        self._is_slow |= not billed.is_set()
        billed.set()

    async def keep_saving(self) -> None:
        """Calls that end during one write share the next."""
        while self._outbox and await self._save_due.wait():
            self._save_due.clear()
            saved, self._next_save = self._next_save, asyncio.Event()
            bills = [(each.key, each.value) for each in self._bills]
            if self._unbilled:  # If the next bill lands, it has these counts and maybe more.
                bills.append((self._key(self._count + 1), pack(self._unbilled.items())))
            try:
                await self._outbox.write(stored.encode(_Unsent(self._receipt.value, bills)))
            finally:
                saved.set()

    async def run(self, hosts: Callable[[], int]) -> None:
        """Calls that end during one commit share the next. `hosts` counts those of the cell."""
        now = asyncio.get_running_loop().time
        while True:
            if not (self._bills or self._unbilled):
                self._due.clear()
                await self._due.wait()
            billed, self._next, began_s = self._next, None, now()
            try:
                await self.flush()
            except Unavailable:
                self._is_slow, rest_s = True, BILL_RETRY_S
            else:
                self._is_slow = now() - began_s >= BILL_WAIT_S
                rest_s = began_s + min(hosts() * BILL_GAP_S, BILL_WAIT_S / 2) - now()
            finally:
                if billed:
                    billed.set()
            await asyncio.sleep(rest_s)

    async def flush(self) -> None:
        """Raises `LedgerUnavailable`."""
        if not self._bills and self._unbilled:
            self._count += 1
            self._bills.append(Put(self._key(self._count), self._unbilled.take()))
        while self._bills:
            receipt = Put(key := self._receipt.key, stored.encode(self._bills[0].key))
            if (await self._ledger.txn([self._receipt], [self._bills[0], receipt])).ok:
                self._receipt = Guard(*receipt)
            else:
                self._receipt = Guard(key, await read_key(self._ledger, key))
            if self._receipt.value == receipt.value:
                del self._bills[0]
            else:  # An earlier process's bill has landed late, and the outbox must name that.
                self._save_due.set()

    def _key(self, number: int) -> bytes:
        return BILLS + f"direct/{self._incarnation}/{number}".encode()

    async def close(self) -> None:
        """Bill the last calls of a host that has stopped, unless its ledger is away."""
        with suppress(TimeoutError, Unavailable):
            async with asyncio.timeout(LAST_BILL_S):
                while self._bills or self._unbilled:
                    await self.flush()
