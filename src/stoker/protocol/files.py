"""What hosts say of the files that sessions keep. The requests are in `requests`."""

import re
from typing import Literal

from msgspec import Struct

from stoker.errors import BadRequest
from stoker.limits import MIB, NAME_CHARS_MAX

UPLOAD_PART_BYTES = 8 * MIB
"""Each part of an upload but the last has this size."""
READ_PART_BYTES = 2 * MIB
"""The most of a file that one host sends another at a time."""
LISTED_PATHS_MAX = 5000
"""In one page."""
BYTES_TYPE, SIZE_HEADER = "application/octet-stream", "Stoker-File-Size"

_KEPT_NAME = re.compile(rf"\w[\w.:-]{{0,{NAME_CHARS_MAX - 1}}}", re.ASCII)


def check_kept_name(name: object) -> str:
    """It has no `@`, which marks the names of live objects."""
    if not (isinstance(name, str) and _KEPT_NAME.fullmatch(name)):
        raise BadRequest(
            f"a checkpoint's name has 1 to {NAME_CHARS_MAX} letters, digits or characters of _.:- "
            "and does not begin with one of .:-"
        )
    return name


class KeptName(Struct, frozen=True):
    """A name under which a session keeps files."""

    name: str
    updated_at: float


class KeptNames(Struct, tag=True, tag_field="type"):
    names: list[KeptName]


class PathInfo(Struct, frozen=True, gc=False):
    path: str
    """From the top folder. Bytes that are not UTF-8 appear as `\\xNN`."""
    kind: Literal["file", "folder", "link", "pipe"]
    size: int
    mode: int
    """Its permissions."""
    modified_at: float
    target: str = ""
    """Where a link points."""


class PathPage(Struct, tag=True, tag_field="type"):
    paths: list[PathInfo]
    next: str = ""
    """Unless empty, there are more: give it as `after`."""


class FilePart(Struct, tag=True, tag_field="type"):
    data: bytes
    size: int
    """That of the whole file."""
    version: str
    """A digest of the whole file's contents."""


class FilesFound(Struct, tag=True, tag_field="type"):
    """Between hosts: the blobs that hold a name's files."""

    cell: int
    shard: int
    manifest: str
    bodies: list[str]


FilesReply = KeptNames | PathPage | FilePart | FilesFound
