"""The ids of a stand-in's tokens."""

import struct

from stoker.standins.spec import ID_BYTES


def token_ids(text: bytes, bytes_per_token: int) -> list[int]:
    """A token's id is its last four bytes, read as a number."""
    quick = len(text) // ID_BYTES if bytes_per_token == ID_BYTES else 0
    starts = range(quick * ID_BYTES, len(text), bytes_per_token)
    others = (int.from_bytes(text[at : at + bytes_per_token][-ID_BYTES:]) for at in starts)
    return [*struct.unpack_from(f">{quick}I", text), *others]


def text_of(ids: list[int]) -> bytes:
    return struct.pack(f">{len(ids)}I", *ids).replace(b"\0", b"")
