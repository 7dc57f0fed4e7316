"""The spans of the turns that ended last on this host. They explain; nothing depends on them."""

from collections import OrderedDict

from stoker.host.storage.packing import pack, unpack
from stoker.limits import MIB
from stoker.protocol.requests import Span

KEPT_BYTES_MAX = 32 * MIB
_ENTRY_BYTES = 200


class Timelines:
    def __init__(self) -> None:
        self._kept: OrderedDict[str, bytes] = OrderedDict()
        self._size = 0

    def keep(self, uid: str, spans: list[Span]) -> None:
        if (earlier := self._kept.pop(uid, None)) is not None:
            self._size -= len(earlier) + _ENTRY_BYTES
        # The compressor's result keeps its worst-case allocation, so store an exact copy.
        packed = bytes(memoryview(pack(spans)))
        self._kept[uid] = packed
        self._size += len(packed) + _ENTRY_BYTES
        while self._size > KEPT_BYTES_MAX:
            self._size -= len(self._kept.popitem(last=False)[1]) + _ENTRY_BYTES

    def get(self, uid: str) -> list[Span]:
        if uid not in self._kept:
            return []
        return unpack(self._kept[uid], list[Span])
