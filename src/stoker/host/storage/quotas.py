"""Which tenants may store more.

A tenant may hold a few times the space that is still free. So one that is alone can use most of a
ledger, several large ones get equal shares, and there is always room left for a small one. Network
switches share their buffers by the same rule, as dynamic thresholds.
"""

from collections import Counter
from collections.abc import Collection, Iterable
from typing import NamedTuple

from stoker.host.storage.usage import Usage


class Thresholds(NamedTuple):
    refuse: float
    """A tenant that holds this many times the free space opens no new session."""
    pause: float
    refuse_all: float
    """No tenant opens one once this share of the quota is in use."""


SHARED = Thresholds(refuse=2, pause=3, refuse_all=1.1)
"""One large tenant is refused at 67% of the quota, and paused at 75%."""
ALONE = Thresholds(refuse=4, pause=9, refuse_all=0.8)
"""80% and 90%."""
PAUSE_ALL = 1.15
"""Of the quota. etcd takes writes up to 1.25, and the rest is for closing and deleting."""
RESERVE = 0.25
"""Of the quota, in equal parts. A tenant within its part is not held back by what others hold."""
RESUME = 0.9
"""A pause lasts until usage is down to this share of its threshold."""

_ADVICE = (
    "To free space now, delete sessions with `DELETE /v1/sessions/ID` or `session.delete()`. "
    "A closed session's events are kept for `retention_s`. An operator can raise `quota_bytes`"
)
_STILL_WORKS = "They can be closed, or cancelled if they have little left to store"


class LedgerUsage(NamedTuple):
    quota_bytes: int
    used_bytes: int
    """As the ledger reports it: with its own overhead, and with history until that is compacted."""
    shards: list[Usage]

    def charges(self) -> Counter[str]:
        """The log counts twice, since it is copied into chunks before it is trimmed."""
        chunks: Counter[str] = Counter()
        log: Counter[str] = Counter()
        for usage in self.shards:
            chunks.update(usage.chunks)
            log.update(usage.log)
        scale = min(self.used_bytes / (chunks.total() or 1), 1)  # Some sizes are upper bounds.
        return Counter({tenant: int(size * scale) for tenant, size in chunks.items()}) + log + log


class Quotas:
    def __init__(self, tenants: Collection[str]) -> None:
        """`tenants` are those that are configured. A cluster with none has one, of any name."""
        self.refused: dict[str, str] = {}
        """The tenants that may open no session, and why. It includes the paused ones."""
        self.paused: dict[str, str] = {}
        self._tenants = tenants
        self._all_refused = ""

    @property
    def pressed(self) -> bool:
        return bool(self.refused or self._all_refused)

    def refusal(self, tenant: str) -> str:
        """Why the tenant may open no session, or nothing."""
        return self.refused.get(tenant, self._all_refused)

    @property
    def warning(self) -> str:
        causes = self.refused.values() if self.refused else filter(None, [self._all_refused])
        reasons = dict.fromkeys(reason.partition(". ")[0] for reason in causes)
        sentences = [*(reason[0].upper() + reason[1:] for reason in reasons), _ADVICE]
        return ". ".join(sentences) + "." if reasons else ""

    def review(self, ledgers: Iterable[LedgerUsage]) -> None:
        refused: dict[str, str] = {}
        paused: dict[str, str] = {}
        self._all_refused = ""
        for ledger in ledgers:
            self._review_one(ledger, refused, paused)
        self.refused, self.paused = refused | paused, paused

    def _review_one(
        self, ledger: LedgerUsage, refused: dict[str, str], paused: dict[str, str]
    ) -> None:
        quota, used, charges = ledger.quota_bytes, ledger.used_bytes, ledger.charges()
        tenants = dict.fromkeys([*self._tenants, *charges])
        limits = SHARED if len(tenants) > 1 else ALONE
        free, reserved = quota - max(used, charges.total()), RESERVE * quota / (len(tenants) or 1)
        if crowded := used > limits.refuse_all * quota:
            self._all_refused = _refused("")
        for tenant in tenants:
            charge, slack = charges[tenant], RESUME if tenant in self.paused else 1.0
            who = f"tenant {tenant!r}" if limits is SHARED else ""
            if used > slack * PAUSE_ALL * quota:
                paused[tenant] = _paused("")
            elif charge > slack * max(limits.pause * free, reserved):
                paused[tenant] = _paused(who)
            elif charge > max(limits.refuse * free, RESUME * reserved):
                refused[tenant] = _refused(who)
            elif crowded:
                refused[tenant] = _refused("")


def _paused(who: str) -> str:
    cause = f"{who} has filled its share of the ledger's space, so its sessions are paused"
    cause = cause if who else "the ledger is full, so all sessions are paused"
    return f"{cause}. {_STILL_WORKS}. {_ADVICE}"


def _refused(who: str) -> str:
    cause = f"{who} has nearly filled its share of the ledger's space, so it opens no new session"
    cause = cause if who else "the ledger is nearly full, so it opens no new session"
    return f"{cause}. {_ADVICE}"
