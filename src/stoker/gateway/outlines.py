"""Where a request's list of messages can be cut, and what then stands for the part before the cut.

It can be cut just after a reply, since nothing later changes how the items before that are read.
Only the opening system messages and the items that change a setting still matter, so a stub repeats
those. `prefixes` keeps the parts that are cut off.
"""

import re
from functools import cache
from typing import Any

import msgspec
from msgspec import Raw, Struct

from stoker.gateway.apis.reading import Landmarks

CUTS_MAX = 3
"""Clients change their last few messages, as when they move a mark for a provider's cache."""
_COMMA = re.compile(rb"[ \t\r\n]*,[ \t\r\n]*")
_USER = b'{"role":"user","content":"-"}'
_REPLY = b'{"role":"assistant","content":"%b"}'


class Cut(Struct, array_like=True):
    size: int
    """The bytes of the list up to here, from its first item."""
    count: int
    """The messages that those make, after `Outline.opening`."""
    opening: bytes
    settings: bytes
    """The items that a stub must repeat, each with a comma after it."""


class Stub(Struct, array_like=True):
    """What a reader is told of a request's list."""

    list_name: str = ""
    """Empty if no outline is wanted."""
    start: int = 0
    """Where its first item seems to begin."""
    password: str = ""
    """If the list begins with a stub, the text of that stub's reply. No client can guess it."""

    def json(self, cut: Cut) -> bytes:
        """The user's message keeps the items on its two sides from being joined."""
        return b"%b%b,%b%b" % (cut.opening, _USER, cut.settings, _REPLY % self.password.encode())


class Outline(Struct, array_like=True):
    opening: int
    """1 if the first message was joined from fields and items, and so is made anew each time."""
    stub_end: int
    """The number of messages up to the end of the stub. 0 if that did not come through whole."""
    cuts: list[Cut]
    users: list[int]
    """The positions of the user's messages."""
    containers: int


@cache
def _decoder_of(list_name: str) -> msgspec.json.Decoder[Any]:
    return msgspec.json.Decoder(msgspec.defstruct("Items", [(list_name, list[Raw])]))


def cuts_in(
    body: bytes, stub: Stub, marks: Landmarks, messages: list[bytes]
) -> tuple[int, list[Cut]]:
    """Return `Outline.stub_end` and the last few cuts, for a request that has been accepted."""
    ends, stub_end = marks.reply_ends, 0
    if stub.password:
        reply = _REPLY % stub.password.encode()
        stub_end = next((count for _, count in ends if messages[count - 1] == reply), 0)
        ends = [(number, count) for number, count in ends if count >= stub_end > 0]
    if not (ends := ends[-CUTS_MAX:]):
        return stub_end, []
    items = getattr(_decoder_of(stub.list_name).decode(body), stub.list_name)
    sizes, at = [], stub.start
    for item in items[: ends[-1][0]]:
        if not (body.startswith(item, at) and (comma := _COMMA.match(body, at + len(item)))):
            return stub_end, []  # `start` is that of another list.
        sizes.append(comma.start() - stub.start)
        at = comma.end()

    def repeated(numbers: list[int], end: int) -> bytes:
        return b"".join([b"%b," % items[number] for number in numbers if number < end])

    settings = sorted(set(marks.settings).difference(marks.opening))
    return stub_end, [
        Cut(sizes[n - 1], count - marks.joined, repeated(marks.opening, n), repeated(settings, n))
        for n, count in ends
    ]
