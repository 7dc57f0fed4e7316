"""Tells a request that crashes model servers from one that was only there when they fell.

A step that has lost several servers is a suspect, and each further attempt is a trial. The server
must first stay up without it, for a random time that is long beside any that a server has lasted
with it. A fault that has nothing to do with the request so falls in the wait, which clears the
strikes, far more often than in the run. Once it has a strike, no other suspect runs beside it.

A request may end its controller's node too. So while the engine has a step that was lost before,
the controller keeps telling the host what a crash at that moment would mean.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from random import Random

from msgspec.structs import replace

from stoker.protocol.outcomes import Result, Retry, Suspicion, failed

SUSPECT_CRASHES = 3
STRIKES_MAX = 3
ABORTS_FREE = 12
QUIET_FACTOR = 8
WAIT_GROWTH = 4.0
"""The wait starts at this many seconds, and grows by this factor with each crash, until it is
long enough to prove something. A long step that was merely unlucky is so held up only briefly."""

CLEAN = Suspicion()


class Trials:
    """One server's trials. Most suspects were only unlucky, so they run together until a strike."""

    def __init__(self) -> None:
        self._entry, self._empty = asyncio.Lock(), asyncio.Event()
        self._empty.set()
        self.running, self._alone = 0, False

    @asynccontextmanager
    async def turn(self, suspicion: Suspicion) -> AsyncIterator[None]:
        async with self._entry:
            if suspicion.strikes or self._alone:
                await self._empty.wait()
            self.running, self._alone = self.running + 1, bool(suspicion.strikes)
            self._empty.clear()
        try:
            yield
        finally:
            self.running -= 1
            if not self.running:
                self._empty.set()


def wait_s(suspicion: Suspicion, rng: Random) -> float:
    """How long a server must stay up before it gets this suspect."""
    patient_s = WAIT_GROWTH ** (suspicion.crashes - SUSPECT_CRASHES + 1)
    return min(QUIET_FACTOR * suspicion.longest_s + 1, patient_s) * rng.uniform(1, 2)


def after_crash(before: Suspicion, waited_s: float, lasted_s: float) -> Suspicion:
    """Once a server has gone down `lasted_s` after it got the request."""
    longest_s = max(before.longest_s, lasted_s)
    proved = waited_s > QUIET_FACTOR * longest_s
    return Suspicion(before.crashes + 1, longest_s, before.strikes + 1 if proved else 0)


def verdict(suspicion: Suspicion) -> Result | None:
    """The step's failure, if it has been shown to crash servers."""
    if suspicion.strikes < STRIKES_MAX:
        return None
    return failed(
        "CrashesEngine",
        f"model servers went down {suspicion.crashes} times with this request, the last "
        f"{suspicion.strikes} within {suspicion.longest_s:.2g} s of getting it. "
        "It is not tried again",
    )


def crashed(result: Result, before: Suspicion, waited_s: float, lasted_s: float) -> Result:
    after = after_crash(before, waited_s, lasted_s)
    result = verdict(after) or result
    result.suspicion = after
    return result


def aborted(result: Result, before: Suspicion) -> Result:
    """The result of an attempt that the engine aborted. A step that always is fails at last."""
    if before.aborts >= ABORTS_FREE:
        result.retry = Retry.COUNTED
    result.suspicion = replace(before, aborts=before.aborts + 1)
    return result


def excused(result: Result, before: Suspicion) -> Result:
    """The result of an attempt whose server went down, by itself, during the wait."""
    result.suspicion = replace(before, strikes=0)
    return result
