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
    _places: dict[int, int] = field(default_factory=dict)
    """Where each piece last came, by the hash of its bytes."""
    _period: int = 0
    _run: int = 0
    """So many pieces in a row have equalled the one `_period` before them."""
    _echoes: int = 0
    """The pieces of the runs that came again at once."""
    _latest: bytes = b""
    _count: int = 0

    def add(self, event: bytes, count: int) -> None:
        """Of a piece that says something. `count` is its count of the tokens so far, or 0."""
        if count and (event == self._latest or count < self._count):
            raise IrregularStream("a piece came twice, or out of order")
        self._pieces += 1
        period = self._pieces - self._places.get(key := hash(event), self._pieces)
        self._places[key] = self._pieces
        self._run, self._period = self._run + 1 if period == self._period else 1, period
        if self._run == period:
            self._echoes, self._run = self._echoes + period, 0
        self._latest, self._count = event, count or self._count

    def check(self, tokens: int) -> None:
        """`tokens` is the count of the whole reply. A proxy may split a token into pieces, so
        pieces beyond that count show a fault only if repeats explain them all."""
        repeated = 0 < self._pieces - tokens <= self._echoes
        if tokens > 0 and (repeated or self.listed not in (0, tokens)):
            raise IrregularStream("its pieces do not add up to its count of tokens")
