"""Values cross every boundary as JSON, by the rules of the session that they belong to."""

from __future__ import annotations

from functools import lru_cache
from typing import Any

from stoker.workflow.encoding import values
from stoker.workflow.encoding.values import fill, to_json
from stoker.workflow.rules import current_rules

__all__ = ["Codec", "codec_for", "fill", "to_json"]


class Codec(values.Codec):
    __slots__ = ()

    def receive(self, message: bytes, what: str) -> tuple[Any, bytes]:
        """A client's message, and what its future holds. Rules 1 let a float round an integer."""
        decode = self.decode_message if current_rules() >= 2 else self.decode
        return decode(message, what), message


@lru_cache(maxsize=4096)
def codec_for(kind: Any) -> Codec:
    return Codec(values.codec_for(kind).kind)
