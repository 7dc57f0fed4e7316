"""Keeps a client from reaching, through an engine, what only the engine can reach."""

import re
from base64 import b64decode
from collections.abc import Iterator
from typing import Any

from stoker.errors import BadRequest

_PROSE = ("text", "thinking", "refusal", "content")
_NOT_READ = ("annotations", "citations")
"""These fields only list an earlier reply's sources."""
_NOT_MEDIA = {
    ("content", "tool_use"): "input",
    ("content", "server_tool_use"): "input",
    ("content", "redacted_thinking"): "data",
    ("content", "reasoning.encrypted"): "data",
    ("source", "text"): "data",
}
"""The field that is only passed to the model, by the place and the `type` of its object."""
_LAST_WORD = re.compile(r"(?:[A-Z]?[a-z]+|[A-Z]+)\Z")
_NAME_CHARS = 16
_MEDIA = ("data", "image", "images", "video", "videos", "audio", "file")
"""These hold the media itself, and some engines take a path or a URL there too."""
_ADDRESS = re.compile(r"\s*([a-z][a-z0-9+.-]{0,30}://|file:)", re.IGNORECASE)
_BASE64 = re.compile(r"[A-Za-z0-9+/=\r\n]*|[A-Za-z0-9=_\r\n-]*")
_SIGNATURE = re.compile(
    r"/9j/|iVBORw0KGgo|R0lGOD|UklGR|Qk[0-3]...AAAA|SUkqA|TU0AK"  # JPEG, PNG, GIF, RIFF, BMP, TIFF
    r"|AAAA..Z0eXB|GkXfo|T2dnU|ZkxhQ|SUQz|//[E-Ps-v][A-Z]"  # MP4, WebM, Ogg, FLAC, MP3 and AAC
    r"|JVBERi0"  # PDF
)
"""How files of media begin, in base64."""
_ANY_BYTES = ("data", "file")
"""These may hold a text file, which has no signature."""
_PATH_MAX = 4096


def _strings(content: Any) -> Iterator[tuple[str, str]]:
    """Each string, with the name of the field that holds it."""
    pending = [("content", content)]
    while pending:
        name, value = pending.pop()
        if type(value) is str:
            yield name, value
        elif type(value) is list:
            pending += ((name, each) for each in value)
        elif type(value) is dict:
            kind = value.get("type")
            unread = (*_NOT_READ, _NOT_MEDIA.get((name, kind)) if type(kind) is str else None)
            pending += ((key, each) for key, each in value.items() if key not in unread)


def _last_word(name: str) -> str:
    """`file_data` and `fileData` hold data, and `metadata` does not."""
    word = _LAST_WORD.search(name[-_NAME_CHARS:])
    return word[0].lower() if word else ""


def _is_text(encoded: str) -> bool:
    try:
        text = b64decode("".join(encoded.split()), b"-_", validate=True).decode()
    except ValueError:
        return False
    return "".join(text.removeprefix("\ufeff").split()).isprintable()


def _may_be_path(word: str, text: str) -> bool:
    """A path can be made of base64's letters alone. Loaders may drop its spare slashes."""
    if not _BASE64.fullmatch(text):
        return True
    text = text.strip()
    if _SIGNATURE.match(text) or len(text) - text.count("/") >= _PATH_MAX:
        return False
    return not (word in _ANY_BYTES and _is_text(text))


def _names_address(content: Any) -> bool:
    """Whether a message's parts name media that an engine would fetch. Engines differ in their
    fields, and SGLang takes a URL with no scheme for a file's path."""
    for name, text in _strings(content):
        if name.lower() in _PROSE or not text or text.startswith("data:"):
            continue
        if name.lower().endswith(("url", "uri", "path")) or _ADDRESS.match(text):
            return True
        if (word := _last_word(name)) in _MEDIA and _may_be_path(word, text):
            return True
    return False


def check_parts(where: str, content: Any, shared: bool, urls: bool) -> None:
    """`shared`: the cluster has several tenants. `urls`: media may be named by address."""
    if not urls and _names_address(content):
        raise BadRequest(
            f"a part of {where} names an address, which the engine would fetch: send"
            " the media as a `data:` URL, or have the operator set `allow_media_urls`"
        )
    parts = content if shared and type(content) is list else ()
    if any(type(part) is dict and part.get("uuid") is not None for part in parts):
        raise BadRequest(  # vLLM finds cached media by such an id, whoever sent them.
            f"a part of {where} has a `uuid`, which could name another tenant's cached media:"
            " leave it out"
        )
