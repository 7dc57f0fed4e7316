"""How a call names the files that it needs. See journal/files-by-reference.md.

A message or an argument holds a file's name and digest. The host looks the name up among its own
session's, and the node that runs the call fetches the bytes. A name can move, so whoever hands the
bytes over checks them against the digest.
"""

import codecs
import mimetypes
import re
from collections.abc import Callable
from contextlib import suppress
from hashlib import sha256
from typing import Any

import msgspec

from stoker.errors import BadRequest, NotFound

KEY = "$file"
_MARK = b'"$file"'
"""No text can hold this, since JSON escapes the quotes within a string."""
OF_A_FILE = b'"media_type"'
"""Arguments that hold a `stoker.File` have this key."""
_NAME = re.compile(rb'"name"\s*:\s*"([\w.:-]{1,128})"')
_TEXT_ONLY = re.compile(rb'\{"role":"\w+",(?:"tool_call_id":"[^"\\]*",)?"content":"')
_TEXT_TYPES = re.compile(r"text/.*|application/(.*\+)?(json|xml|yaml|toml|x-ndjson)", re.I)
_CHARSET = re.compile(r';\s*charset="?([\w.:-]{1,40})', re.I | re.A)
_MARKS = (
    (codecs.BOM_UTF32_LE, "utf-32"), (codecs.BOM_UTF32_BE, "utf-32"),
    (codecs.BOM_UTF16_LE, "utf-16"), (codecs.BOM_UTF16_BE, "utf-16"),
)  # fmt: skip
_NOT_CHARSETS = "idna", "punycode", "unicode-escape", "raw-unicode-escape", "utf-7"
"""These take very long to decode, or give text that JSON cannot hold."""
_SNIFFED_BYTES = 1 << 20

Manifests = dict[str, str]
"""The manifest under each name. It is empty if the session has no such name."""


class Attachment(msgspec.Struct, frozen=True):
    """In a message, it stands for a string: the file's text, or else a `data:` URL."""

    name: str = msgspec.field(name=KEY)
    session: str
    media_type: str
    sha256: str

    @property
    def is_text(self) -> bool:
        return _is_text(self.media_type)

    def text_in(self, data: bytes) -> str:
        """Raises `BadRequest`, since a model must not be given other text than the file has."""
        declared = _CHARSET.search(self.media_type)
        marked = next((name for mark, name in _MARKS if data.startswith(mark)), "utf-8")
        charset = declared[1] if declared else marked
        try:
            if codecs.lookup(charset).name in _NOT_CHARSETS:
                raise LookupError(charset)
            return data.decode(charset)
        except (LookupError, UnicodeError):
            raise BadRequest(
                f"the file {self.name[:80]!r} is not text in {charset}. Name its encoding in its "
                "`media_type`, as in 'text/csv; charset=windows-1252', or convert it"
            ) from None


def _is_text(media_type: str) -> bool:
    return bool(_TEXT_TYPES.fullmatch(media_type.partition(";")[0].strip()))


def guess_media_type(path: str, start: bytes) -> str:
    """`start` is its first bytes. Machines' tables lack most kinds of source code, or know their
    endings as something else, so UTF-8 counts as text unless it is named as a picture or sound."""
    named, packing = mimetypes.guess_type(f"/{path}")
    named = "" if packing else named or ""
    if _is_text(named) or named.startswith(("image/", "audio/", "application/pdf")):
        return named
    with suppress(UnicodeError):
        if "\0" not in codecs.utf_8_decode(start[:_SNIFFED_BYTES], "strict", False)[0]:
            return "text/plain"
    return named or "application/octet-stream"


def check_unchanged(name: str, digest: str, data: bytes) -> bytes:
    if sha256(data).hexdigest() != digest:
        raise NotFound(
            f"the file {name[:80]!r} has been replaced: its name now has other bytes. Give each "
            "upload a name of its own, as it gets by default, to go on using the earlier ones"
        )
    return data


def replacing(message: bytes, replace: Callable[[Attachment], Any]) -> Any:
    """Decode a message, with what `replace` gives in the place of each attachment."""

    def walk(value: Any) -> Any:
        if type(value) is list:
            return [*map(walk, value)]
        if type(value) is not dict:
            return value
        try:
            attachment = msgspec.convert(value, Attachment)
        except msgspec.ValidationError:
            return {key: walk(each) for key, each in value.items()}
        return replace(attachment)

    return walk(msgspec.json.decode(message))


def may_have_any(message: bytes) -> bool:
    """Only a part can be one, so a message whose content is a string need not be searched."""
    return not _TEXT_ONLY.match(message) and _MARK in message


def attachments_in(message: bytes) -> list[Attachment]:
    found: list[Attachment] = []
    replacing(message, found.append)
    return found


def names_in(args: bytes) -> list[str]:
    """Those of the files among a call's arguments, and perhaps other strings."""
    return [name.decode() for name in _NAME.findall(args)]
