"""Holds a stream's pieces against the server's own count of tokens.

By its text, a piece that a proxy has repeated or dropped cannot be told from the model's words.
"""

from msgspec import Struct, field

from stoker.engines.failures import IrregularStream


class Tally(Struct, gc=False):
    """Each method may raise `IrregularStream`."""

    listed: int = 0
    """The tokens that the pieces list as theirs."""
    _pieces: int = 0
    _distinct: set[int] = field(default_factory=set)
    """The hashes of the pieces' bytes."""
    _latest: bytes = b""
    _count: int = 0

    def add(self, event: bytes, count: int) -> None:
        """Of a piece that says something. `count` is its count of the tokens so far, or 0."""
        if count and (event == self._latest or count < self._count):
            raise IrregularStream("a piece came twice, or out of order")
        self._pieces += 1
        self._distinct.add(hash(event))
        self._latest, self._count = event, count or self._count

    def check(self, tokens: int) -> None:
        """`tokens` is the count of the whole reply. A proxy may split a token into pieces."""
        repeated = self._pieces > max(tokens, len(self._distinct))
        if tokens > 0 and (repeated or self.listed not in (0, tokens)):
            raise IrregularStream("its pieces do not add up to its count of tokens")
