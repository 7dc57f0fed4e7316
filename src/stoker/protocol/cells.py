"""What cells tell each other."""

from typing import ClassVar

from msgspec import Struct

from stoker.config import LedgerConfig
from stoker.protocol.steps import Wire


class TableEntry(Struct, array_like=True, frozen=True, order=True):
    """An entry of a table that every cell has a copy of. Of two with one name, the greater wins."""

    stored_format: ClassVar[int] = 4
    at_us: int
    value: bytes
    """Empty once it has been removed."""


class Card(Struct, frozen=True):
    """What a cell says of itself."""

    stored_format: ClassVar[int] = 4
    ledger: LedgerConfig
    hosts: list[str]
    """The addresses of those that are alive, in order."""
    shards: str
    """The shards that are open in it, as `encode_owned` gives them."""


class Compare(Wire):
    """Merge these entries into your cell's tables. Replies with `Compared`."""

    digests: list[bytes]
    entries: list[dict[str, TableEntry]]


class Compared(Struct, tag=True, tag_field="type"):
    tables: list[dict[str, TableEntry] | None]
    """None for one that has the digest given."""
