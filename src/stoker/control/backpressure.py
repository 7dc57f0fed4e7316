"""A bound on the results that one sandbox keeps until they commit.

A session or a tenant that is over its bound starts no more tools here until some of its results
have committed. So it can pass the bound only by the results of the calls that were running.
"""

from stoker.control.held import HeldJob
from stoker.limits import MIB
from stoker.protocol.steps import Invoke

SESSION_KEPT_BYTES_MAX = 2 * MIB
"""Twice what a host commits for one session at a time, so more would only wait."""
TENANT_KEPT_BYTES_MAX = 256 * MIB

_Account = tuple[str, str]
"""A tenant and a session's uid. An empty uid stands for the whole tenant."""


class Backpressure:
    def __init__(self) -> None:
        self.blocked: dict[_Account, dict[HeldJob, None]] = {}
        """The accounts that are over their bounds, and the steps that wait for each."""
        self._kept_bytes: dict[_Account, int] = {}

    def keep(self, step: HeldJob) -> None:
        for account, bound in _bounds(step):
            kept = self._kept_bytes[account] = self._kept_bytes.get(account, 0) + step.large_bytes
            if kept > bound:
                self.blocked.setdefault(account, {})

    def drop(self, step: HeldJob) -> list[HeldJob]:
        """Its result is no longer kept. Returns the steps that may be queued again."""
        released: list[HeldJob] = []
        for account, bound in _bounds(step):
            if kept := self._kept_bytes.pop(account) - step.large_bytes:
                self._kept_bytes[account] = kept
            if kept <= bound:
                released += self.blocked.pop(account, ())
        return released

    def block(self, step: HeldJob) -> bool:
        """Make it wait, if it must. A clean-up never does, since it may be what frees the space."""
        for account, _ in _bounds(step):
            if account in self.blocked and not step.run.clean_up:
                self.blocked[account][step] = None
                return True
        return False

    def withdraw(self, step: HeldJob) -> None:
        for account, _ in _bounds(step):
            self.blocked.get(account, {}).pop(step, None)


def _bounds(step: HeldJob) -> tuple[tuple[_Account, int], ...]:
    """A model's replies have none: they are small, and slow to make."""
    if type(work := step.run.work) is not Invoke:
        return ()
    session, tenant = (work.tenant, step.run.session), (work.tenant, "")
    return (session, SESSION_KEPT_BYTES_MAX), (tenant, TENANT_KEPT_BYTES_MAX)
