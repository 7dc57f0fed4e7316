"""Keeps a client from reaching, through an engine, what only the engine can reach."""

import re
from collections.abc import Iterator
from typing import Any

_PROSE = ("text", "thinking", "refusal", "content")
_NOT_READ = ("annotations", "citations")
"""They list an earlier reply's sources."""
_MEDIA = ("data", "image", "images", "video", "videos", "audio", "file")
"""These hold the media itself, and some engines take a path or a URL there too."""
_ADDRESS = re.compile(r"\s*([a-z][a-z0-9+.-]{0,30}://|file:)", re.IGNORECASE)
_BASE64 = re.compile(r"[A-Za-z0-9+/=\r\n]*|[A-Za-z0-9=_\r\n-]*")
_SIGNATURE = re.compile(
    r"/9j/|iVBORw0KGgo|R0lGOD|UklGR|Qk[0-3]...AAAA|SUkqA|TU0AK"  # JPEG, PNG, GIF, RIFF, BMP, TIFF
    r"|AAAA..Z0eXB|GkXfo|T2dnU|ZkxhQ|SUQz|//[E-Ps-v][A-Z]"  # MP4, WebM, Ogg, FLAC, MP3 and AAC
)
"""How files of media begin, in base64."""
_ANY_BYTES = ("data", "file")
"""These may hold text or an encrypted thought, which have no signature."""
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
            pending += ((key.lower(), each) for key, each in value.items() if key not in _NOT_READ)


def _may_be_path(name: str, text: str) -> bool:
    """A path can be made of base64's letters alone. Loaders may drop its spare slashes."""
    if not _BASE64.fullmatch(text):
        return True
    text = text.strip()
    if _SIGNATURE.match(text) or len(text) - text.count("/") >= _PATH_MAX:
        return False
    return text.startswith("/") or not name.endswith(_ANY_BYTES)


def names_address(content: Any) -> bool:
    """Whether a message's parts name media that an engine would fetch. Engines differ in their
    fields, and SGLang takes a URL with no scheme for a file's path."""
    for name, text in _strings(content):
        if name in _PROSE or not text or text.startswith("data:"):
            continue
        if name.endswith(("url", "uri", "path")) or _ADDRESS.match(text):
            return True
        if name.endswith(_MEDIA) and _may_be_path(name, text):
            return True
    return False
