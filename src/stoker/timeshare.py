"""Shares the event loop's time between the tenants whose requests a host is handling.

Every stretch of a handler between two waits is timed and charged to its tenant. A tenant that has
used its slice waits for the loop's next turn, so no flood can make a turn long, and an idle host
still gives one tenant all its time. The measurements are in journal/noisy-clients.md.
"""

import asyncio
import math
import types
from collections import defaultdict, deque
from collections.abc import Callable, Coroutine, Generator, Iterable
from dataclasses import dataclass, field
from time import perf_counter
from typing import Any, TypeVar

SLICE_S = 0.0005
"""What all busy tenants together get in one turn of an otherwise idle loop."""
SLICE_MAX_S = 0.02
"""Also the slice of a cluster that has only one caller, whom longer turns of the loop cost less."""
SHARE_OF_OTHER_WORK = 0.5
"""On a busy host the slice grows with the rest of the turn, or requests would starve."""
CAUSED_WORK_S = 0.002
"""This much of the rest does not count. A slice causes about as much, outside any handler, and so
would make the next one longer."""
DEBT_MAX_S = 0.02
"""A longer stretch was probably a pause of the whole process, and not the tenant's doing."""
CROWD = 4
"""A tenant with this many waiting repays a long stretch with as long a rest. Idle turns are so
quick that others' requests would otherwise meet one of its stretches at every step."""
_IDLE_TURN_S = 0.00001
REQUEST_S = 0.00005
"""Charged for what is done for a request before and after its handler."""

T = TypeVar("T")


class TimeSlice(asyncio.Future[None]):
    """A handler that waits for one waits in its tenant's queue. See `TimeShare.wake`."""


@dataclass(slots=True, eq=False)
class _Account:
    credit_s: float
    mean_stretch_s: float = REQUEST_S
    queue: deque[TimeSlice] = field(default_factory=deque)

    def release(self) -> None:
        """Wake about as many handlers as the credit will pay for."""
        count = math.ceil(self.credit_s / self.mean_stretch_s)
        while count > 0 and self.queue:
            if not (turn := self.queue.popleft()).done():
                turn.set_result(None)
                count -= 1


class TimeShare:
    def __init__(
        self,
        clock: Callable[[], float] = perf_counter,
        slice_s: float = SLICE_S,
        least_s: float = 1e-6,
    ) -> None:
        """No stretch is charged less than `least_s`, which matters if `clock` is coarse."""
        self._clock = clock
        self._slice_s = slice_s
        self._least_s = least_s
        self._accounts = defaultdict[str, _Account](lambda: _Account(slice_s))
        self._busy: dict[_Account, None] = {}
        """The accounts with a debt or a queue. While there are any, `_tick` runs in every turn."""
        self._turn_began_s = 0.0
        self._charged_s = 0.0

    @types.coroutine
    def run(self, tenant: str, handler: Coroutine[Any, Any, T]) -> Generator[Any, None, T]:
        """Await `handler`, but resume it only while its tenant has credit."""
        account, clock = self._accounts[tenant], self._clock
        awaited: object = None
        error: BaseException | None = None
        extra_s = REQUEST_S
        try:
            while True:
                had_turn = type(awaited) is TimeSlice and error is None
                try:
                    while account.credit_s <= 0 or (account.queue and not had_turn):
                        yield from self._queue(account, first=had_turn)
                        had_turn = True
                except asyncio.CancelledError as cancelled:
                    error = cancelled
                began_s = clock() - extra_s
                try:
                    awaited = handler.send(None) if error is None else handler.throw(error)
                except StopIteration as stop:
                    result: T = stop.value
                    return result
                finally:
                    error, extra_s = None, 0.0
                    self._charge(account, clock() - began_s)
                try:
                    yield awaited
                except (Exception, asyncio.CancelledError) as thrown:
                    error = thrown
        finally:
            handler.close()

    def try_call(self, tenant: str, work: Callable[[], None]) -> bool:
        """Do it now, if the tenant has credit and nobody queues."""
        account = self._accounts[tenant]
        if may := account.credit_s > 0 and not account.queue:
            self._call(account, work)
        return may

    def call_later(self, tenant: str, work: Callable[[], None]) -> TimeSlice:
        """Cancelling the turn withdraws the work, at no cost to the tenant."""
        turn, account = TimeSlice(), self._accounts[tenant]

        def call(turn: TimeSlice) -> None:
            if not turn.cancelled():
                self._call(account, work)

        turn.add_done_callback(call)
        self.wake(tenant, [turn])
        return turn

    def waiting(self, tenant: str) -> int:
        return len(self._accounts[tenant].queue)

    def _call(self, account: _Account, work: Callable[[], None]) -> None:
        began_s = self._clock() - REQUEST_S
        work()
        self._charge(account, self._clock() - began_s)

    def wake(self, tenant: str, turns: Iterable[TimeSlice]) -> None:
        """Resolve these a few at a time, since even waking thousands at once makes a turn long."""
        account = self._accounts[tenant]
        account.queue.extend(turns)
        self._keep_ticking(account)

    def _queue(self, account: _Account, first: bool) -> TimeSlice:
        turn = TimeSlice()
        if first:
            account.queue.appendleft(turn)
        else:
            account.queue.append(turn)
        return turn

    def _charge(self, account: _Account, took_s: float) -> None:
        if took_s < self._least_s:
            took_s = self._least_s
        self._charged_s += took_s
        account.mean_stretch_s += (took_s - account.mean_stretch_s) / 8
        account.credit_s -= took_s
        if account.credit_s <= 0:
            account.credit_s = max(account.credit_s, -DEBT_MAX_S)
            self._keep_ticking(account)

    def _keep_ticking(self, account: _Account) -> None:
        if not self._busy:
            self._turn_began_s, self._charged_s = self._clock(), 0.0
            asyncio.get_running_loop().call_soon(self._tick)
        self._busy[account] = None

    def _tick(self) -> None:
        now = self._clock()
        turn_s = now - self._turn_began_s
        other_work_s = turn_s - self._charged_s - CAUSED_WORK_S
        self._turn_began_s, self._charged_s = now, 0.0
        slice_s = min(max(SHARE_OF_OTHER_WORK * other_work_s, self._slice_s), SLICE_MAX_S)
        slice_s /= len(self._busy)
        for account in self._busy:
            earned_s = slice_s
            if account.credit_s < -slice_s and len(account.queue) >= CROWD:
                earned_s = min(max(turn_s, _IDLE_TURN_S), slice_s)
            account.credit_s = min(account.credit_s, 0.0) + earned_s
        self._busy = {each: None for each in self._busy if each.credit_s <= 0 or each.queue}
        if self._busy:
            # In this order, those who are released run straight after the next tick, on its credit.
            asyncio.get_running_loop().call_soon(self._tick)
            for account in self._busy:
                account.release()
