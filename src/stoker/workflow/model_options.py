"""A model call's options and tools as JSON, made once for all the calls that repeat them.

Twelve tools' schemas take 2 ms to build, encode and outline, which is 50 times the rest of a
replayed step. See journal/live-text.md.
"""

import marshal
from collections.abc import Hashable, Sequence
from typing import Any, NamedTuple

from stoker.limits import MIB
from stoker.workflow.encoding.codecs import is_checked, to_json
from stoker.workflow.encoding.outlines import outline_options
from stoker.workflow.encoding.writing import is_plain
from stoker.workflow.handles import BoundTool, Tool
from stoker.workflow.rules import EXACT_RULES, current_rules

KEPT_BYTES_MAX = 8 * MIB
_ENTRY_BYTES = 512
_NO_REFERENCES = 2
"""In this version of `marshal`, the bytes depend on nothing but the values."""


class EncodedOptions(NamedTuple):
    data: bytes
    marked: bytes
    """What a journal holds a digest of."""


class _Cache:
    def __init__(self) -> None:
        self.entries: dict[Hashable, EncodedOptions] = {}
        self._bytes = 0

    def add(self, key: Hashable, encoded: EncodedOptions) -> None:
        """The oldest make room."""
        self.entries[key] = encoded
        self._bytes += len(encoded.data) + _ENTRY_BYTES
        while self._bytes > KEPT_BYTES_MAX:
            self._bytes -= len(self.entries.pop(next(iter(self.entries))).data) + _ENTRY_BYTES


_cache = _Cache()


def encode_options(options: dict[str, Any], tools: Sequence[Any] = ()) -> EncodedOptions:
    """If there are `tools`, their schemas take the place of the option of that name.

    Dicts are known by their content, since their owner may change them between calls. `marshal`
    tells `1` from `True` and from `1.0`, keeps the keys' order, and refuses subclasses."""
    own: list[Hashable] = []
    given: list[Any] = []
    for tool in tools:
        if (kind := type(tool)) is Tool or kind is BoundTool:
            own.append(tool if kind is Tool else (tool._tool,))
        else:
            own.append(None)
            given.append(tool if isinstance(tool, dict) else tool.schema())
    key: Hashable = None
    try:
        key = current_rules(), marshal.dumps((options, given), _NO_REFERENCES), *own
        return _cache.entries[key]
    except (KeyError, ValueError):
        pass
    others = iter(given)
    schemas = [it.schema() if name else next(others) for it, name in zip(tools, own, strict=True)]
    encoded = _encode(options | {"tools": schemas} if tools else options)
    if key and is_plain([options, given]):  # To `marshal`, an array of numbers is only its bytes.
        _cache.add(key, encoded)
    return encoded


def _encode(options: dict[str, Any]) -> EncodedOptions:
    data = marked = to_json(options, "a model's options")
    if is_checked():
        outlined = outline_options(options, current_rules() >= EXACT_RULES)
        if outlined is not None:
            marked = to_json(outlined, "a model's options")
    return EncodedOptions(data, marked)
