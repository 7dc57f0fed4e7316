"""What a scheduler knows of its engine's cache, for the process that replaces its node.

Without it every chat would pass for cold there, and wait its turn for slices that it does not need.
"""

import msgspec

from stoker.policy.default.shadow import Context, Head
from stoker.protocol.signals import Advice


class _Cached(msgspec.Struct):
    """As in `Context`. Both processes have one clock."""

    chat: str
    count: int
    digest: int
    size: int
    k: float
    prompt_k: float
    held_k: float
    shared_k: float
    used_s: float
    advice: Advice | None
    advised_s: float
    heads: list[tuple[int, float]]
    salt: int
    first: int


def pack(contexts: list[Context], now: float) -> bytes:
    return msgspec.msgpack.encode([_describe(context, now) for context in contexts])


def _describe(it: Context, now: float) -> _Cached:
    cached = _Cached(
        it.chat, it.count, it.digest, it.size, it.k, it.prompt_k, it.held_k, it.shared_k,
        now if it.users else it.used_s, it.advice, it.advised_s,
        [(head.digest, head.k) for head in it.heads], it.salt, it.first,
    )  # fmt: skip
    if it.users and it.transcript and it.held_k > it.k:  # Its reply will come to this process.
        cached.count, cached.digest = len(it.transcript), it.transcript.digests[-1]
        cached.size, cached.k, cached.prompt_k = it.transcript.sizes[-1], it.held_k, it.held_k
    return cached


def unpack(data: bytes) -> list[Context]:
    """Each has heads of its own. What another policy or release has packed counts for nothing."""
    try:
        found = msgspec.msgpack.decode(data, type=list[_Cached])
    except msgspec.DecodeError:
        return []
    return [
        Context(
            it.chat, None, it.salt, it.first, it.count, it.digest, it.size, it.k, it.prompt_k,
            tuple(Head(*head) for head in it.heads), it.shared_k, it.held_k,
            used_s=it.used_s, advice=it.advice, advised_s=it.advised_s,
        )
        for it in found
    ]  # fmt: skip
