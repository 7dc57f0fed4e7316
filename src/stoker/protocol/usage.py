"""What one session has used, by pool."""

from msgspec import Struct, msgpack

from stoker.protocol.outcomes import Timing

Counts = tuple[int, int, int, int, float]
"""The fields of a `Usage`, as they are added up and stored."""
UNUSED: Counts = (0, 0, 0, 0, 0.0)
_COUNT_MAX = 1 << 53
"""An engine may report any count, and a sum of those must still fit a JSON number."""

pack_usage = msgpack.Encoder().encode
"""The form for a session's row. A host holds the rows of all its resting sessions, and as objects
their usage would take several times the memory."""
unpack_usage = msgpack.Decoder(dict[str, Counts]).decode


class Usage(Struct, frozen=True, gc=False):
    """A session's committed steps in one pool. `cached_tokens` are among the `prompt_tokens`, and
    `seconds` is how long the steps were in service."""

    steps: int
    prompt_tokens: int
    cached_tokens: int
    output_tokens: int
    seconds: float


def with_step(counts: Counts, timing: Timing) -> Counts:
    """A count that the engine did not give is negative, and adds nothing."""
    steps, prompt, cached, output, seconds = counts
    if timing.prompt_tokens > 0:
        prompt = min(prompt + timing.prompt_tokens, _COUNT_MAX)
    if timing.cached_tokens > 0:
        cached = min(cached + timing.cached_tokens, _COUNT_MAX)
    if timing.output_tokens > 0:
        output = min(output + timing.output_tokens, _COUNT_MAX)
    return steps + 1, prompt, cached, output, seconds + timing.service_s


def shown_usage(by_pool: dict[str, Counts]) -> dict[str, Usage]:
    return {pool: Usage(*counts) for pool, counts in by_pool.items()}
