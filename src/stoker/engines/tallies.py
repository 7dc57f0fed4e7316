"""Holds a stream's pieces against the server's own counts of tokens.

By its text, a piece that a proxy has repeated or dropped cannot be told from the model's words.
"""

from msgspec import Struct

from stoker.engines.failures import IrregularStream


class TokenTally(Struct, gc=False):
    """Its methods raise `IrregularStream` if the counts contradict each other."""

    listed: int = 0
    """How many tokens the pieces list as theirs."""
    count: int = 0
    """The running count of tokens that the last piece had."""
    total: int = 0
    """The count of the whole reply. 0: it has none."""
    leaps: list[tuple[str, int]] = []
    """Each piece that did not raise the running count by exactly one, and what it added."""
    output_ids: list[int] = []
    """All of the reply's tokens, if the server lists them at its end."""
    _latest: str = ""

    def add(self, said: str, count: int) -> None:
        """Of a piece that says something. `count` is its count of the tokens so far, or 0."""
        if count and (count < self.count or (count == self.count and said == self._latest)):
            raise IrregularStream("a piece came twice, or out of order")
        if count != self.count + 1 and not self.listed:
            self.leaps.append((said, count - self.count))
        self._latest, self.count = said, count or self.count

    def add_run(self, listed: int, count: int, said: str) -> None:
        """Of pieces that are known to be in order. `said` is the last of them."""
        self.listed, self.count, self._latest = self.listed + listed, count, said

    def end(self, total: int) -> None:
        self.total = max(total, 0)
        if self.total and self.listed not in (0, total):
            raise IrregularStream("its pieces do not add up to its count of tokens")

    def reaches_end(self, stopped: bool) -> bool:
        """Whether no piece can be missing after the last. The token that stops a reply has none."""
        return self.total > 0 and self.total - self.count in (0, stopped)
