"""Limits on what a client may send, checked before a host sees it."""

import re
from typing import TypeVar

import msgspec

from stoker.errors import BadRequest, TooLarge
from stoker.limits import LABELS_BYTES_MAX, MIB, NAME_CHARS_MAX, VALUE_BYTES_MAX
from stoker.protocol.outputs import ENVELOPE_OPENING
from stoker.workflow.encoding.nesting import nests_deeper

DEFAULT_TENANT = "default"
NESTING_MAX = 64
PAGE_SESSIONS_MAX = 5000
CHOSEN_AGENTS_MAX = 64
WAIT_MAX_S = 60.0
QUESTION_PATTERN = "[1-9][0-9]{0,14}"
NAME_PATTERN = rf"[A-Za-z0-9._:@-]{{1,{NAME_CHARS_MAX}}}"

QUICK_BYTES_MAX = 2 * MIB
"""Plain text of this length takes about 5 ms to check."""
ESCAPE_BYTES, ITEM_BYTES = 8, 256
"""An escape, and a comma or a bracket, take about as long as this much plain text."""
PARSED_CONTAINERS_MAX = 1_000_000
"""A value with more is checked without being built, which could take 600 MB."""

_WEIGHED_BYTES = 1 << 16
_PLAIN_BYTES = bytes(set(range(256)) - set(b",[{\\"))
_NAME = re.compile(NAME_PATTERN)
_STRING = rb'"[^"\\]*+(?:\\.[^"\\]*+)*+"'
_MODEST_NUMBER = rb"\d{1,200}+(?:\.\d{1,200}+)?+(?:[eE][-+]?\d\d?+)?+(?![\d.eE])"
"""Lies within 1e-300 and 1e300, or is 0."""
_NEXT_OF_NOTE = re.compile(
    rb'(?:[^"{}\d]++|%b(?!\s*:)|%b)*+(?:(%b)|(\{)|(\})|([-+.eE\d]++)|\Z)'
    % (_STRING, _MODEST_NUMBER, _STRING)
)
"""Skips to the next key, brace or extreme number of valid JSON."""
_KEY, _OPEN, _CLOSE, _EXTREME = 1, 2, 3, 4
_TINY_EXPONENT = re.compile(rb"-(?<=[eE]-)\d{3}")
_LONE_SURROGATE = re.compile(
    rb"(?:[^\\]++|\\ud[89ab]..\\ud[c-f]..|\\(?!ud[89a-f]).)*+\\ud[89a-f]", re.IGNORECASE
)

T = TypeVar("T")


def check_name(what: str, name: str) -> str:
    """Dots alone are refused because HTTP clients resolve `.` and `..` in a path."""
    if not _NAME.fullmatch(name) or name in (".", ".."):
        raise BadRequest(
            f"a {what} is 1 to {NAME_CHARS_MAX} characters from A-Z a-z 0-9 . _ : @ -"
            f" (and not '.' or '..'), so {name[:40]!r} is not one"
        )
    return name


def check_session_id(id: str) -> str:
    """A name, or `GROUP,NAME`."""
    for name in id.split(",", 1):
        check_name("session id", name)
    return id


def check_session_key(key: str) -> str:
    """An id, or the `ID~TENANT` by which an operator names a second tenant's session of one."""
    id, *tenant = key.split("~", 1)
    for name in tenant:
        check_name("session id", name)
    check_session_id(id)
    return key


def check_labels(labels: object) -> dict[str, str]:
    try:
        checked = msgspec.convert(labels, dict[str, str])
        size = len(msgspec.json.encode(checked))
    except (msgspec.ValidationError, UnicodeError):
        raise BadRequest("`labels` must be an object whose values are text") from None
    if size > LABELS_BYTES_MAX:
        raise TooLarge(f"a session's labels may take {LABELS_BYTES_MAX} bytes of JSON")
    for name in checked:
        check_name("label's name", name)
    return checked


def too_large(what: str, most: int = VALUE_BYTES_MAX) -> TooLarge:
    return TooLarge(f"{what} is over the limit of {most // MIB} MiB")


def is_quick_to_parse(json: bytes) -> bool:
    if len(json) > QUICK_BYTES_MAX:
        return False
    weight = len(json)
    for at in range(0, len(json), _WEIGHED_BYTES):  # A large one is soon found to be too heavy.
        marks = json[at : at + _WEIGHED_BYTES].translate(None, _PLAIN_BYTES)
        escapes = marks.count(b"\\")
        weight += ESCAPE_BYTES * escapes + ITEM_BYTES * (len(marks) - escapes)
        if weight > QUICK_BYTES_MAX:
            return False
    return True


def check_agents(names: str) -> tuple[str, ...]:
    """Read a viewer's choice of agents' paths and labels, which has commas between them."""
    chosen = tuple(dict.fromkeys(names.split(","))) if names else ()
    if "" in chosen or len(chosen) > CHOSEN_AGENTS_MAX:
        raise BadRequest(f"`agents` must have 1 to {CHOSEN_AGENTS_MAX} paths or labels, none empty")
    if not names.isprintable():
        raise BadRequest("`agents` must be printable text")
    return chosen


def check_question(seq: object) -> int:
    if not re.fullmatch(QUESTION_PATTERN, str(seq)):
        raise BadRequest(f"a question is named by its event's `seq`, and not by {str(seq)[:40]!r}")
    return int(str(seq))


def check_message(body: bytes) -> bytes:
    return check_value("the message", body)


def refuse_envelope(value: bytes | msgspec.Raw) -> None:
    if memoryview(value)[: len(ENVELOPE_OPENING)] == ENVELOPE_OPENING:
        raise BadRequest(
            "an object whose first key is `$stoker` is an envelope, which needs `?notes=1`. "
            "To send such an object as it is, put it in an envelope"
        )


def refuse_envelopes(args: bytes) -> None:
    for value in msgspec.json.decode(args, type=dict[str, msgspec.Raw]).values():
        refuse_envelope(value)


def check_value(what: str, value: bytes | msgspec.Raw) -> bytes:
    """Return the JSON without its white space, so that equal values are equal bytes."""
    compact = compacted(what, value)
    check_unambiguous(what, compact)
    return compact


def compacted(what: str, value: bytes | msgspec.Raw) -> bytes:
    """`check_value`, for a part of a body that gets `check_unambiguous` as a whole."""
    if len(value) > VALUE_BYTES_MAX:
        raise too_large(what)
    try:
        compact = msgspec.json.format(value, indent=-1)
        compact.decode()
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise _not_json(what, value, error) from None
    except RecursionError:
        raise too_deep(what) from None
    if nests_deeper(compact, NESTING_MAX):
        raise too_deep(what)
    return compact


def decode_body(body: bytes, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(body, type=kind)
    except msgspec.ValidationError as error:
        raise BadRequest(f"the request's body does not fit: {str(error)[:200]}") from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise _not_json("the request's body", body, error) from None
    except RecursionError:
        raise too_deep("the request's body") from None


def _not_json(what: str, json: bytes | msgspec.Raw, error: Exception) -> BadRequest:
    if _LONE_SURROGATE.match(json):
        return BadRequest(f"{what} is not valid JSON: a string has half of a UTF-16 surrogate pair")
    return BadRequest(f"{what} is not valid JSON: {error}")


def check_unambiguous(what: str, json: bytes) -> None:
    """Refuse valid JSON that a parser would change or choke on."""
    if json.startswith(b'"') or _survives_parsing(json):
        return
    objects: list[set[bytes]] = []
    for found in _NEXT_OF_NOTE.finditer(json):
        kind = found.lastindex
        if kind == _KEY:
            key = found[_KEY]
            if b"\\" in key:
                key = b'"%b"' % msgspec.json.decode(key).encode()
            if key in objects[-1]:
                shown = key[:80].decode(errors="replace")
                raise BadRequest(f"{what} has the key {shown} twice in one object")
            objects[-1].add(key)
        elif kind == _OPEN:
            objects.append(set())
        elif kind == _CLOSE:
            objects.pop()
        elif kind == _EXTREME and not _is_in_range(found[_EXTREME]):
            raise BadRequest(
                f"{what} has a number that is out of range, {found[_EXTREME][:40].decode()}:"
                " send it as a string"
            )


def _survives_parsing(json: bytes) -> bool:
    """A quicker proof for most values: a parser that drops a repeated key also drops a colon."""
    if json.count(b"[") + json.count(b"{") > PARSED_CONTAINERS_MAX:
        return False
    if b"\\u003" in json or b"0" * 200 in json or _TINY_EXPONENT.search(json):
        return False  # It may have an escaped colon, or a number that becomes 0.
    try:
        return msgspec.json.encode(msgspec.json.decode(json)).count(b":") == json.count(b":")
    except (msgspec.DecodeError, RecursionError):
        return False


def _is_in_range(number: bytes) -> bool:
    try:
        value = msgspec.json.decode(number)
    except msgspec.DecodeError:
        return False
    return bool(value) or not number.lower().partition(b"e")[0].strip(b"0.")


def too_deep(what: str) -> TooLarge:
    return TooLarge(f"{what} is nested deeper than the limit of {NESTING_MAX} levels")
