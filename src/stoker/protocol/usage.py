"""What one session has used, by pool."""

from msgspec import Struct, msgpack
from msgspec.structs import astuple

from stoker.protocol.outcomes import Timing

_COUNT_MAX = 1 << 53
"""An engine may report any count, and a sum of those must still fit a JSON number."""


class Usage(Struct, frozen=True, gc=False):
    """A session's committed steps in one pool. `cached_tokens` are among the `prompt_tokens`, and
    `seconds` is how long the steps were in service."""

    steps: int = 0
    prompt_tokens: int = 0
    cached_tokens: int = 0
    output_tokens: int = 0
    seconds: float = 0.0

    def plus(self, timing: Timing) -> "Usage":
        """Add one step. A count that its engine did not give is negative, and adds nothing."""
        return Usage(
            self.steps + 1,
            min(self.prompt_tokens + max(timing.prompt_tokens, 0), _COUNT_MAX),
            min(self.cached_tokens + max(timing.cached_tokens, 0), _COUNT_MAX),
            min(self.output_tokens + max(timing.output_tokens, 0), _COUNT_MAX),
            self.seconds + timing.service_s,
        )


UNUSED = Usage()
_decode = msgpack.Decoder(dict[str, tuple[int, int, int, int, float]]).decode


def pack_usage(usage: dict[str, Usage]) -> bytes:
    """The form for a session's row. A host holds the rows of all its resting sessions, and as
    objects their usage would take several times the memory."""
    return msgpack.encode({pool: astuple(it) for pool, it in usage.items()}) if usage else b""


def unpack_usage(packed: bytes) -> dict[str, Usage]:
    return {pool: Usage(*it) for pool, it in _decode(packed).items()} if packed else {}
