"""Limits on what a client may send, checked before a host sees it."""

import re

import msgspec

from stoker.errors import BadRequest, TooLarge
from stoker.limits import MIB, NAME_CHARS_MAX, VALUE_BYTES_MAX

DEFAULT_TENANT = "default"
NESTING_MAX = 64
PAGE_SESSIONS_MAX = 5000
WAIT_MAX_S = 60.0
NAME_PATTERN = rf"[A-Za-z0-9._:@-]{{1,{NAME_CHARS_MAX}}}"

_NAME = re.compile(NAME_PATTERN)
_ALL_BUT_STRUCTURE = bytes(set(range(256)) - set(b'"[]{}'))
_BRACES_AS_BRACKETS = bytes.maketrans(b"{}", b"[]")


def check_name(what: str, name: str) -> str:
    """Dots alone are refused because HTTP clients resolve `.` and `..` in a path."""
    if not _NAME.fullmatch(name) or name in (".", ".."):
        raise BadRequest(
            f"a {what} is 1 to {NAME_CHARS_MAX} characters from A-Z a-z 0-9 . _ : @ -"
            f" (and not '.' or '..'), so {name[:40]!r} is not one"
        )
    return name


def too_large(what: str) -> TooLarge:
    return TooLarge(f"{what} is over the limit of {VALUE_BYTES_MAX // MIB} MiB")


def check_value(what: str, value: bytes | msgspec.Raw) -> bytes:
    """Return the JSON without its white space, so that equal values are equal bytes."""
    if len(value) > VALUE_BYTES_MAX:
        raise too_large(what)
    try:
        compact = msgspec.json.format(value, indent=-1)
        compact.decode()
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadRequest(f"{what} is not valid JSON: {error}") from None
    except RecursionError:
        raise too_deep(what) from None
    if _nests_too_deep(compact):
        raise too_deep(what)
    return compact


def too_deep(what: str) -> TooLarge:
    return TooLarge(f"{what} is nested deeper than the limit of {NESTING_MAX} levels")


def _nests_too_deep(json: bytes) -> bool:
    """Strips valid JSON to its brackets, then peels off the innermost pairs, all at C speed."""
    if json.count(b"[") + json.count(b"{") <= NESTING_MAX:
        return False
    unescaped = json.replace(b"\\\\", b"").replace(b'\\"', b"")
    structure = unescaped.translate(_BRACES_AS_BRACKETS, _ALL_BUT_STRUCTURE).replace(b'""', b"")
    brackets = b"".join(structure.split(b'"')[::2])
    for _ in range(NESTING_MAX):
        brackets = brackets.replace(b"[]", b"")
    return bool(brackets)
