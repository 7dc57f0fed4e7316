"""Which tenants may store more.

A tenant may hold a few times the space that is still free. So one that is alone can use most of a
ledger, several large ones get equal shares, and there is always room left for a small one. Network
switches share their buffers by the same rule, as dynamic thresholds.

A ledger and its blob store are judged apart, by the same rule.
"""

from collections.abc import Collection, Hashable, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from stoker.host.storage.usage import BytesByTenant, Totals
from stoker.protocol.steps import BlobShares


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
"""Of the quota. The rest of the store's headroom is for closing and deleting."""
RESERVE = 0.25
"""Of the quota, in equal parts. A tenant within its part is not held back by what others hold."""
RESUME = 0.9
"""A pause lasts until usage is down to this share of its threshold."""
_LARGEST_TOLD = 16
"""Sandboxes take the other tenants to hold nothing."""

_ADVICE = (
    "To free space now, delete sessions with `DELETE /v1/sessions/ID` or `session.delete()`. "
    "A closed session's events are kept for `retention_s`. An operator can"
)
LEDGER, BLOB_STORE = "the ledger", "the blob store"
_REMEDIES = {
    LEDGER: "raise `quota_bytes`",
    BLOB_STORE: "give the ledger's members more disk, or raise `blob_quota_bytes` if it is set",
}
_STILL_WORKS = "They can be closed, or cancelled if they have little left to store"


@dataclass(slots=True)
class QuotaVerdict:
    """Whom one ledger holds back."""

    refused: list[str] = field(default_factory=list)
    paused: list[str] = field(default_factory=list)
    overdrawn: set[str] = field(default_factory=set)
    """Those of the paused ones that are past the share that `PAUSE_ALL` of the quota would give."""
    crowded: bool = False
    """All tenants are refused."""
    full: bool = False
    """All tenants are paused."""


class Space:
    """Running totals of what tenants hold in one ledger, or in its blob store."""

    def __init__(self, quota_bytes: int = 0, used_bytes: int = 0, kind: str = LEDGER) -> None:
        self.kind = kind
        self.quota_bytes = quota_bytes
        """0 until the ledger has reported it."""
        self.used_bytes = used_bytes
        """As the ledger reports it: with its overhead, and with history until that is compacted."""
        self.chunks, self.log = Totals(), Totals()
        self.verdict = QuotaVerdict()
        self._parts: dict[Hashable, BytesByTenant] = {}
        self._pausing: dict[Hashable, BytesByTenant] = {}
        """The parts of the hosts that have paused a tenant."""

    def update(self, part: Hashable, usage: BytesByTenant) -> None:
        """Of one part of the totals, such as another host's."""
        if self._parts.get(part) is usage:
            return
        old = self._parts.pop(part, None) or BytesByTenant({}, {})
        if usage.chunks or usage.log:
            self._parts[part] = usage
        self.chunks.replace(old.chunks, usage.chunks)
        self.log.replace(old.log, usage.log)
        self.chunks.total += usage.unnamed_chunks - old.unnamed_chunks
        self.log.total += usage.unnamed_log - old.unnamed_log
        self._pausing.pop(part, None)
        if usage.paused or usage.full:
            self._pausing[part] = usage

    def holders(self) -> set[str]:
        return self.chunks.by_tenant.keys() | self.log.by_tenant.keys()

    def judge(self, limits: Thresholds, tenants: int) -> QuotaVerdict:
        """A pause that any host has begun lasts on all of them until usage is at `RESUME`."""
        quota, used, chunks, log = self.quota_bytes, self.used_bytes, self.chunks, self.log
        earlier: list[QuotaVerdict | BytesByTenant] = [self.verdict, *self._pausing.values()]
        was_paused = {tenant for each in earlier for tenant in each.paused}
        slack = RESUME if any(each.full for each in earlier) else 1.0
        self.verdict = verdict = QuotaVerdict(
            crowded=used > limits.refuse_all * quota, full=used > slack * PAUSE_ALL * quota
        )
        # The sizes of format 1 are upper bounds.
        scale = min(used / (chunks.total or 1), 1) if self.kind == LEDGER else 1
        charged = scale * chunks.total + log.total
        free, reserved = quota - max(used, charged), RESERVE * quota / (tenants or 1)
        refuse_above = max(limits.refuse * free, RESUME * reserved)
        pause_above = max(limits.pause * free, reserved)
        overdrawn_above = max(limits.pause * (free + (PAUSE_ALL - 1) * quota), PAUSE_ALL * reserved)
        for tenant in self.holders() if charged > refuse_above else ():
            charge = scale * chunks.by_tenant.get(tenant, 0) + log.by_tenant.get(tenant, 0)
            if charge > refuse_above:
                slack = RESUME if tenant in was_paused else 1.0
                (verdict.paused if charge > slack * pause_above else verdict.refused).append(tenant)
                if charge > overdrawn_above:
                    verdict.overdrawn.add(tenant)
        verdict.refused.sort()
        verdict.paused.sort()
        return verdict


class Quotas:
    def __init__(self, tenants: Collection[str]) -> None:
        """`tenants` are those that are configured. A cluster with none has one, of any name."""
        self.refused: dict[str, str] = {}
        """The tenants that may open no session, and why. It includes the paused ones."""
        self.paused: dict[str, str] = {}
        self.overdrawn: frozenset[str] = frozenset()
        """An agent's end frees its journal, so it is stored even in a pause, but for these."""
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
        remedies = [it for kind, it in _REMEDIES.items() if any(kind in each for each in reasons)]
        sentences = [reason[0].upper() + reason[1:] for reason in reasons]
        return ". ".join([*sentences, f"{_ADVICE} {' and '.join(remedies)}."]) if reasons else ""

    def shares_of(self, store: Space) -> BlobShares:
        tenants, chunks, log = store.holders().union(self._tenants), store.chunks, store.log
        parts = chunks.by_tenant, log.by_tenant
        largest = [name for it in parts for name in sorted(it, key=it.__getitem__)[-_LARGEST_TOLD:]]
        return BlobShares(
            (SHARED if len(tenants) > 1 else ALONE).pause,
            int(RESERVE * store.quota_bytes / (len(tenants) or 1)),
            chunks.total + log.total,
            {name: parts[0].get(name, 0) + parts[1].get(name, 0) for name in largest},
        )

    def review(self, ledgers: Iterable[Space]) -> None:
        refused: dict[str, str] = {}
        paused: dict[str, str] = {}
        self._all_refused, self.overdrawn = "", frozenset()
        for ledger in ledgers:
            self._review_one(ledger, refused, paused)
        self.refused, self.paused = refused | paused, paused

    def _review_one(self, ledger: Space, refused: dict[str, str], paused: dict[str, str]) -> None:
        tenants = ledger.holders().union(self._tenants)
        kind = ledger.kind
        limits = SHARED if len(tenants) > 1 else ALONE
        verdict = ledger.judge(limits, len(tenants))
        if verdict.crowded:
            self._all_refused = _refused(kind, "")
            refused |= dict.fromkeys(sorted(tenants), self._all_refused)
        for tenant in verdict.refused:
            refused[tenant] = _refused(kind, f"tenant {tenant!r}" if limits is SHARED else "")
        for tenant in verdict.paused:
            paused[tenant] = _paused(kind, f"tenant {tenant!r}" if limits is SHARED else "")
        self.overdrawn |= tenants if verdict.full else verdict.overdrawn
        if verdict.full:
            paused |= dict.fromkeys(sorted(tenants), _paused(kind, ""))


def _paused(kind: str, who: str) -> str:
    cause = f"{who} has filled its share of {kind}'s space, so its sessions are paused"
    cause = cause if who else f"{kind} is full, so all sessions are paused"
    return f"{cause}. {_STILL_WORKS}. {_ADVICE} {_REMEDIES[kind]}"


def _refused(kind: str, who: str) -> str:
    cause = f"{who} has nearly filled its share of {kind}'s space, so it opens no new session"
    cause = cause if who else f"{kind} is nearly full, so it opens no new session"
    return f"{cause}. {_ADVICE} {_REMEDIES[kind]}"
