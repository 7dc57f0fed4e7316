"""What cells tell each other."""

from typing import ClassVar

from msgspec import Struct


class Entry(Struct, array_like=True, frozen=True, order=True):
    """Of a table that every cell has a copy of. Of two with one name, the greater wins."""

    stored_format: ClassVar[int] = 4
    at_us: int
    value: bytes
    """Empty once it has been removed."""
