"""Decides whether a new session may open, and gives tickets to those that it refuses."""

import hmac
from collections import OrderedDict

from stoker.errors import Refused
from stoker.host.core.events import TurnsLimited
from stoker.host.runtime import Runtime
from stoker.host.serving.overload import SESSIONS_MIN, ConcurrencyLimit, Work
from stoker.host.storage.quotas import Quotas
from stoker.limits import RETRY_AFTER_MAX_S

TICKET_LIFE_S = 5 * RETRY_AFTER_MAX_S
MOMENT_S, WAIT_MAX_S = 0.05, 9.0
"""A request waits here, and is not refused, while the policy says to try again so soon."""
REFUSALS_MAX = 100_000
FULL = "the cluster is at capacity, so it opens no new session now"
SHORT_OF_CPU = "the session's host is short of CPU, so it opens no new session now"
SHORT_OF_MEMORY = "the session's host is short of memory, so it opens no new session now"


class AdmissionControl:
    def __init__(self, runtime: Runtime, quotas: Quotas) -> None:
        self.secret = b""
        self._rt = runtime
        self.concurrency = ConcurrencyLimit(runtime.state.working, self._budgeted)
        self._quotas = quotas
        self._due_s: OrderedDict[tuple[str, str], float] = OrderedDict()
        """When each session that is in the policy's line was told to come back."""

    def on_tick(self, late_s: float) -> None:
        rt, concurrency = self._rt, self.concurrency
        work = Work(rt.state.turns_in_line, len(rt.state.steps), rt.counters["steps"])
        before = concurrency.limit
        concurrency.on_tick(late_s, rt.executor.is_behind(), rt.now(), work)
        if concurrency.limit != before or work.turns_in_line:
            rt.handle(TurnsLimited(concurrency.limit))

    def admit(
        self,
        session: str,
        tenant: str,
        ticket: str,
        waited_s: float,
        root: str = "",
        stores: bool = True,
        under_way: bool = False,
    ) -> float:
        """0, or a moment to wait before asking again. Raises `Refused`."""
        rt, wall = self._rt, self._rt.wall()
        first_try = min(self._first_try(session, tenant, ticket, wall), wall - waited_s)
        if stores and (reason := self._quotas.refusal(tenant)):
            wait_s = RETRY_AFTER_MAX_S
        elif under_way:
            return 0.0
        elif rt.budget.is_spent or rt.budget.is_awaited:
            reason, wait_s = SHORT_OF_MEMORY, self.concurrency.refuse(rt.now())
        elif wait_s := self.concurrency.admit(tenant, rt.now(), wall - first_try):
            is_memory = len(rt.state.working) >= rt.budget.sessions_by_memory
            reason = SHORT_OF_MEMORY if is_memory else SHORT_OF_CPU
        else:
            reason, wait_s = FULL, self._ask_policy(session, tenant, root, wall - first_try)
        if 0 < wait_s <= MOMENT_S and waited_s < WAIT_MAX_S:
            return MOMENT_S
        if wait_s <= 0:
            rt.counters["admitted"] += 1
            return 0.0
        rt.counters["refused"] += 1
        times = f"{first_try:.3f}_{wall + TICKET_LIFE_S:.0f}"
        raise Refused(
            reason,
            min(wait_s, RETRY_AFTER_MAX_S / rt.config.speed),
            f"{times}_{self._sign(session, tenant, times)}",
        )

    def _budgeted(self) -> float:
        budget = self._rt.budget
        return min(budget.sessions_by_memory, max(budget.sessions_by_load, SESSIONS_MIN))

    def _ask_policy(self, session: str, tenant: str, root: str, age_s: float) -> float:
        """The policy counts each refusal as one more in line, so it hears of no early try."""
        key, now = (tenant, session), self._rt.now()
        if (left_s := self._due_s.get(key, now) - now) > 0:
            return left_s
        self._due_s.pop(key, None)
        wait_s = self._rt.policy.admit(tenant, root, age_s, now)
        if wait_s > MOMENT_S:
            self._due_s[key] = now + min(wait_s, RETRY_AFTER_MAX_S / self._rt.config.speed)
            if len(self._due_s) > REFUSALS_MAX:
                self._due_s.popitem(last=False)
        return wait_s

    def _first_try(self, session: str, tenant: str, ticket: str, wall: float) -> float:
        """A ticket that is forged, expired or another's only loses its place in the line."""
        times, _, signature = ticket.rpartition("_")
        if ticket and ticket.isascii():
            genuine = hmac.compare_digest(signature, self._sign(session, tenant, times))
            if genuine and wall < float(times.partition("_")[2]):
                return float(times.partition("_")[0])
        return wall

    def _sign(self, session: str, tenant: str, times: str) -> str:
        message = f"{session}/{times}/{tenant}".encode()
        return hmac.digest(self.secret, message, "sha256")[:16].hex()
