"""The shortest path: events that repeat a plain one byte for byte, but for their text and counts.

Such an event is plain too, so it needs no parsing. The comparing is done in C, and takes a quarter
of the time. Where that was not compiled, `plain.py` reads them. See journal/cheap-tokens.md.
"""

import re
from collections.abc import Callable
from importlib import import_module

from msgspec import DecodeError, Struct, json

from stoker.engines.plain import read_run
from stoker.protocol.deltas import Delta, with_text

Found = tuple[int, bytes, int, int, int, int]
Scan = Callable[[bytes, tuple[bytes, ...], bytes, int], Found]
"""Takes events, a form's literals and holes, and the reply's count of tokens so far. Of the first
events that have the form, and whose counts go on from there, it returns their size, their texts as
a JSON array, how many tokens they list, the last of those, and the last's counts of the reply's
tokens and of all. If the size is 0, the rest means nothing."""

try:
    _compiled = import_module("stoker.engines._repeats")
    scan: Scan = _compiled.scan
    scan_chunks: Scan = _compiled.scan_chunks
    """For events inside HTTP's chunks. Only a size that covers them all means anything."""
except (ImportError, AttributeError):  # The second is of a checkout that was built earlier.
    FORM_TRIES = 0
else:
    FORM_TRIES = 8
    """After so many events in a row that repeat none, a stream's are no longer compared."""

decode_texts = json.Decoder(list[str]).decode

_HOLE = re.compile(
    rb'"(?:(?:content|reasoning|reasoning_content|arguments)": ?"(?P<s>(?:[^"\\]++|\\.)++)'
    rb'|token_ids": ?\[(?P<l>[\d,]++)|completion_tokens": ?(?P<c>\d++)|total_tokens": ?(?P<t>\d++))'
)
_PROBES = {"s": "probe", "l": 900_000_001, "c": 900_000_002, "t": 900_000_003}


class Form(Struct, gc=False):
    """An event with holes: one for its text (`s`), and at most one each for its list of tokens
    (`l`), its count of the reply's tokens (`c`) and its total (`t`)."""

    literals: tuple[bytes, ...]
    """What stands before, between and after the holes."""
    holes: bytes


class Repeats(Struct, gc=False):
    """Lent by a stream's reader to whoever reads its socket, for as long as its events repeat. That
    keeps HTTP's parser and the reader, with all their cold memory, off the way of most tokens."""

    literals: tuple[bytes, ...]
    holes: bytes
    count: int
    last: Delta
    """The piece that was shown last. Only its part matters."""
    show: Callable[[Delta], None]
    note: Callable[[bytes], object] | None = None
    """It must see the events too."""
    texts: list[str] = []
    listed: int = 0
    size: int = 0
    found: Found | None = None
    chunks: bytes = b""
    """These two are of the last that it took."""

    def take(self, chunks: bytes) -> bool:
        """Show what they say, if they are whole chunks that hold only repeats."""
        found = scan_chunks(chunks, self.literals, self.holes, self.count)
        if found[0] != len(chunks):
            return False
        try:
            texts = decode_texts(found[1])
        except (DecodeError, UnicodeDecodeError):
            return False
        self.texts += texts
        self.listed += found[2]
        self.size += found[0]
        self.found, self.chunks, self.count = found, chunks, found[4]
        if self.note:
            self.note(chunks[:-2])
        last, text = self.last, "".join(texts)
        self.show(text if type(last) is str else with_text(last, text))
        return True

    def last_events(self) -> bytes:
        return self.chunks[self.chunks.rfind(b"\r\ndata: ") + 2 : -2]


def form_of(event: bytes, last: Delta) -> Form | None:
    """Of a plain event that goes on with the part of `last`. The holes are guessed, and then
    proved: each is filled with a value of its own, which the parser must find in its place."""
    literals, holes, probe, at = [], "", b"", 0
    for match in _HOLE.finditer(event):
        assert match.lastgroup
        literals.append(event[at : match.start(hole := match.lastgroup)])
        probe += literals[-1] + str(_PROBES[hole]).encode()
        holes, at = holes + hole, match.end()
    if len(set(holes)) < len(holes) or not (found := read_run(probe + event[at:], last)):
        return None
    (parsed, *others), texts = found
    got: dict[str, object] = {"s": texts[0]}
    if tokens := parsed.choices[0].token_ids:
        got["l"] = tokens[0] if len(tokens) == 1 else None
    if parsed.usage:
        got["c"] = parsed.usage.completion_tokens
        got |= {"t": total} if (total := parsed.usage.total_tokens) else {}
    if others or got != {hole: _PROBES[hole] for hole in holes}:
        return None
    return Form((*literals, event[at:]), holes.encode())
