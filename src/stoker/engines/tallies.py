"""Holds a stream's pieces against the server's own count of tokens.

By its text, a piece that a proxy has repeated or dropped cannot be told from the model's words.
"""

from msgspec import Struct

from stoker.engines.failures import IrregularStream


class Tally(Struct, gc=False):
    """Each method may raise `IrregularStream`."""

    listed: int = 0
    """The tokens that the pieces list as theirs."""
    _pieces: int = 0
    _twins: bool = False
    """Two pieces in a row had the same bytes."""
    _latest: bytes = b""
    _count: int = 0

    def add(self, event: bytes, count: int) -> None:
        """Of a piece that says something. `count` is its count of the tokens so far, or 0."""
        twin = event == self._latest
        if count and (twin or count < self._count):
            raise IrregularStream("a piece came twice, or out of order")
        self._pieces, self._twins = self._pieces + 1, self._twins or twin
        self._latest, self._count = event, count or self._count

    def check(self, tokens: int) -> None:
        """`tokens` is the count of the whole reply. A proxy may split a token into pieces."""
        if tokens > 0 and (
            self.listed not in (0, tokens) or (self._twins and self._pieces > tokens)
        ):
            raise IrregularStream("its pieces do not add up to its count of tokens")
