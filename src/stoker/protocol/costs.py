"""What work costs on a model server. Sizes named `k` are thousands of tokens."""

from collections.abc import Sequence
from statistics import median

from msgspec import Struct
from msgspec.structs import astuple


class Costs(Struct, frozen=True, array_like=True, gc=False):
    """Each controller learns these from its own requests, and every one stays above zero. The
    defaults are a mid-sized model on one GPU, and serve only until then."""

    step_s: float = 0.01
    """One step of the engine, which gives a token to each request that decodes."""
    decode_s: float = 0.0001
    decode_s_per_k: float = 0.00001
    """What a decoding request, and its context, add to each step."""
    prefill_s_per_k: float = 0.02
    prefill_s_per_k2: float = 0.0005
    """For each k prefilled, and on top of that for each k that comes before it."""
    request_s: float = 0.005
    request_s_per_k: float = 0.0003
    """Taking in a request and its prompt, cached or not."""
    text_s_per_k: float = 0.0005
    """Tokenising a prompt, which delays only its own request."""
    stall: float = 1.0
    """The share of a prefill that decoding requests wait for. 1 where they share its steps."""
    k_per_byte: float = 0.00025

    @property
    def is_lane(self) -> bool:
        """Prefill has a lane of its own, beside which requests decode. Fits of such engines come
        to under 0.2, and those of others have sunk to 0.4."""
        return self.stall < 0.33

    def decode(self, k: float) -> float:
        """What a request with this context adds to each step."""
        return self.decode_s + self.decode_s_per_k * k

    def prefill(self, start_k: float, end_k: float) -> float:
        if end_k <= start_k:
            return 0.0
        middle_k = (start_k + end_k) / 2
        return (end_k - start_k) * (self.prefill_s_per_k + self.prefill_s_per_k2 * middle_k)

    def request(self, k: float) -> float:
        return self.request_s + self.request_s_per_k * k

    def alone(self, k: float, new_k: float, reply_tokens: float) -> float:
        """A request's time on an idle server that has all but the last `new_k` of its prompt."""
        reply_s = reply_tokens * (self.step_s + self.decode(k))
        prompt_s = self.request(k) + self.text_s_per_k * k + self.prefill(max(k - new_k, 0.0), k)
        return prompt_s + reply_s


PRIOR = Costs()


def pooled(fits: Sequence[Costs]) -> Costs:
    """A pool's usual costs, which a few slow or confused servers do not move."""
    return Costs(*map(median, zip(*map(astuple, fits), strict=True))) if fits else PRIOR
