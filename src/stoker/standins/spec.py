"""What a stand-in model server is like, and what it records."""

from typing import Literal

from msgspec import Struct

from stoker.standins.text import BYTES_PER_TOKEN


class ModelSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The fields mean what a scenario's `models` keys mean."""

    slots: int = 64
    cache_tokens: int = 1_310_720
    block_tokens: int = 512
    prefill_tokens_per_s: float = 20_000.0
    decode_ms_per_token: float = 12.0
    decode_ms_per_running: float = 0.0
    bytes_per_token: int = BYTES_PER_TOKEN
    retention_hints: bool = True
    time_factor: float = 1.0
    """Multiplies every duration: a slow server's factor, over the run's speed."""

    @property
    def block_bytes(self) -> int:
        return self.block_tokens * self.bytes_per_token

    def tokens_in(self, size: int) -> int:
        return -(-size // self.bytes_per_token)


class Record(Struct, array_like=True, gc=False):
    """Written when a request starts, and again when it ends. Times are real wall seconds."""

    event: Literal["started", "finished", "aborted"]
    tag: str
    """Empty without an instruction, or if `max_tokens` cut the reply short, as when warming."""
    instance: str
    arrived_at: float
    started_at: float
    at: float
    """When the event was due. Less `started_at`, it is the service time."""
    lag_s: float
    """How much later than `at` the server got round to it."""
    prompt_tokens: int
    cached_tokens: int
    reply_tokens: int
