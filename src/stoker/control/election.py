"""Which global controller acts. Two at once cost nothing but a little confusion."""

from msgspec import Struct

from stoker.protocol.steps import Publish

TERM_KEY = b"global/term"
HEARTBEAT_S = 0.5
TAKEOVER_S = 1.6


class Term(Struct, array_like=True, frozen=True):
    """The ledger's record of the acting controller, which raises `beat` while it is well."""

    election: int
    name: str
    incarnation: str
    beat: int = 0


class Candidate:
    """One global controller's view of the term. Each proposal replaces `term` if that stands."""

    def __init__(self, name: str, incarnation: str) -> None:
        self._name = name
        self._incarnation = incarnation
        self._seen_s: float | None = None
        self.term: Term | None = None

    @property
    def acting(self) -> bool:
        """This stays true while the ledger is down, when nobody else can be elected."""
        return self.term is not None and self.term.incarnation == self._incarnation

    def observe(self, term: Term | None, now: float) -> None:
        if term != self.term or self._seen_s is None:
            self.term, self._seen_s = term, now

    def lose_sight(self) -> None:
        """The ledger did not answer. It may not have answered the acting controller either."""
        self._seen_s = None

    def proposal(self, hears_hosts: bool, now: float) -> Term | None:
        term = self.term
        if not hears_hosts or self._seen_s is None:
            return None
        if term is None:
            return Term(1, self._name, self._incarnation)
        if self.acting:
            return Term(term.election, self._name, self._incarnation, term.beat + 1)
        if term.name == self._name or now - self._seen_s >= TAKEOVER_S:
            return Term(term.election + 1, self._name, self._incarnation)
        return None


def supersedes(publish: Publish, last: Publish | None) -> bool:
    return last is None or (publish.election, publish.counter) > (last.election, last.counter)
