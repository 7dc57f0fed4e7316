"""Holds a stream's pieces against the server's own count of tokens, and its id for the reply.

By its text, a piece that a proxy has repeated or dropped cannot be told from the model's words.
"""

from msgspec import Struct, field

from stoker.engines.failures import IrregularStream

SEARCHED_MAX = 50_000
"""Searching more pieces for repeats would hold up the node, so all are taken for such."""


class Tally(Struct, gc=False):
    """Each method may raise `IrregularStream`."""

    listed: int = 0
    """The tokens that the pieces list as theirs."""
    _pieces: list[int] = field(default_factory=list)
    """The hash of what each says."""
    _latest: bytes = b""
    _count: int = 0
    _id: str = ""
    _steady: bool = False
    """The last two events had one id. Some servers give each its own."""
    _renamed: bool = False
    """The id has changed from or to a steady one. That is no fault if it is made from the clock."""
    _had_role: bool = False
    _is_late: bool = False
    """The present id began after some pieces."""

    def note_id(self, id: str, has_role: bool) -> None:
        same = id == self._id
        self._is_late = self._is_late if same else bool(self._pieces)
        if self._is_late and same != self._steady:
            if self._had_role if same else has_role and not self._had_role:
                raise IrregularStream("another reply began in it")
            self._renamed = True
        self._id, self._steady, self._had_role = id, same, has_role

    def add(self, said: str, event: bytes, count: int) -> None:
        """Of a piece that says something. `count` is its count of the tokens so far, or 0."""
        if count and (event == self._latest or count < self._count):
            raise IrregularStream("a piece came twice, or out of order")
        self._pieces.append(hash(said))
        self._latest, self._count = event, count or self._count

    def check(self, tokens: int) -> None:
        """`tokens` is the count of the whole reply. A proxy may split a token into pieces, so
        pieces beyond that count show a fault only if a new id or repeats explain them all."""
        if tokens <= 0:
            return
        excess = len(self._pieces) - tokens
        repeated = excess > 0 and (self._renamed or excess <= _echoes(self._pieces))
        if repeated or self.listed not in (0, tokens):
            raise IrregularStream("its pieces do not add up to its count of tokens")


def _echoes(pieces: list[int]) -> int:
    """How many of them are in a run that comes again at once, its first time aside.

    A run of some length covers a multiple of that length, so only those places are tried."""
    if len(pieces) > SEARCHED_MAX:
        return len(pieces)
    total, ends = 0, [0] * len(pieces)  # For each place, where its last found repetition ends.
    for period in range(1, len(pieces) // 2 + 1):
        for at in range(0, len(pieces) - period, period):
            start, end = at, at + period
            if pieces[at] != pieces[end] or end < ends[at]:
                continue
            while start and pieces[start - 1] == pieces[start - 1 + period]:
                start -= 1
            while end < len(pieces) and pieces[end] == pieces[end - period]:
                end += 1
            if end - start >= 2 * period:
                total += end - start - period
                ends[start:end] = [end] * (end - start)
    return total
