"""What a stand-in model server is like, and what it records."""

from typing import Literal

from msgspec import Struct

from stoker.standins.text import BYTES_PER_TOKEN

ID_BYTES = 4
CONTINUED = "+"
"""It ends the tag of a request that goes on with an earlier one's reply."""


class ModelSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The fields mean what a scenario's `models` keys mean. Each kind of engine reads its own."""

    engine: Literal["lane", "batched"] = "lane"
    slots: int = 64
    cache_tokens: int = 1_310_720
    block_tokens: int = 512
    prefill_tokens_per_s: float = 20_000.0
    decode_ms_per_token: float = 12.0
    decode_ms_per_running: float = 0.0
    bytes_per_token: int = BYTES_PER_TOKEN
    source_text: bool = False
    retention_hints: bool = True
    adapter: Literal["standin", "vllm"] = "standin"
    by_token: bool = False
    """A chat's stream has an event for each token, as vLLM's does. Otherwise it has 20 or more."""
    steps_per_write: int = 1
    """Such a stream's events wait to share one write. With 3, a stand-in costs a quarter less.
    It is 1, as in vLLM, since the wait counts as Stoker's lag. Raise it if the stand-ins would not
    fit otherwise. See journal/cheap-tokens.md."""
    step_ms: float = 5.5
    decode_ms_per_k_context: float = 0.0114
    prefill_ms_per_k: float = 9.3
    prefill_ms_per_k_per_k: float = 0.59
    step_tokens: int = 8192
    chunk_tokens: int = 0
    reread_share: float = 1.0
    intake_ms: float = 0.0
    intake_ms_per_k: float = 0.0
    frontend_ms: float = 0.0
    frontend_ms_per_k: float = 0.0
    frontend_ids_ms_per_k: float = 0.0
    host_cache_tokens: int = 0
    host_load_tokens_per_s: float = 500_000.0
    store_disk_tokens_per_s: float = 125_000.0
    time_factor: float = 1.0
    """Multiplies every duration: a slow server's factor, over the run's speed."""

    @property
    def block_bytes(self) -> int:
        return self.block_tokens * self.bytes_per_token

    @property
    def host_blocks(self) -> int:
        return self.host_cache_tokens // self.block_tokens

    @property
    def takes_ids(self) -> bool:
        """A token's id is its bytes, read as a number."""
        return self.bytes_per_token <= ID_BYTES

    @property
    def takes_hints(self) -> bool:
        return self.retention_hints and self.engine == "lane"

    @property
    def poses_as_vllm(self) -> bool:
        return self.adapter == "vllm" or self.engine == "batched"

    def tokens_in(self, size: int) -> int:
        return -(-size // self.bytes_per_token)

    def blocks_in(self, tokens: int) -> int:
        return -(-tokens // self.block_tokens)

    def delay_ms(self, prompt_tokens: int, as_ids: bool = False) -> float:
        """What the front end takes over a prompt, before its request joins the queue."""
        per_k = self.frontend_ids_ms_per_k if as_ids else self.frontend_ms_per_k
        return self.frontend_ms + per_k * prompt_tokens / 1000

    def taking_in_ms(self, prompt_tokens: int) -> float:
        """What any request adds to its first batched step, whether it is cached or not."""
        return self.intake_ms + self.intake_ms_per_k * prompt_tokens / 1000

    def load_s(self, tokens: int, from_disks: int) -> float:
        """Loading so many tokens from the tier, of which some are on its disks."""
        in_memory_s = (tokens - from_disks) / self.host_load_tokens_per_s
        return in_memory_s + from_disks / self.store_disk_tokens_per_s

    def prefill_ms(self, start: int, end: int) -> float:
        """What these positions of a prompt add to batched steps, however they are chunked."""
        middle_k = (start + end) / 2000
        return (
            (end - start) / 1000 * (self.prefill_ms_per_k + self.prefill_ms_per_k_per_k * middle_k)
        )

    def decode_ms(self, decoders: int, contexts: int) -> float:
        """What decoders add to one batched step. `contexts` is the sum of their tokens."""
        return (
            self.decode_ms_per_running * decoders + self.decode_ms_per_k_context * contexts / 1000
        )

    def decoding_ms(self, start: int, end: int) -> float:
        """What one request adds to the batched steps that feed it these positions of its reply."""
        return self.decode_ms(end - start, (end - start) * (start + end + 1) // 2)

    def work_ms(self, prompt_tokens: int, new_tokens: int, reply_tokens: int) -> float:
        """What a whole request adds to batched steps, if only `new_tokens` are prefilled."""
        prefill_ms = self.prefill_ms(prompt_tokens - new_tokens, prompt_tokens)
        decoding_ms = self.decoding_ms(prompt_tokens, prompt_tokens + reply_tokens - 1)
        return self.taking_in_ms(prompt_tokens) + prefill_ms + decoding_ms

    def alone_s(self, prompt_tokens: int, new_tokens: int, reply_tokens: int) -> float:
        """A request's time alone on a healthy server, which has all but `new_tokens` cached."""
        if self.engine == "lane":
            prefill_s = new_tokens * (1 / self.prefill_tokens_per_s)
            return prefill_s + reply_tokens * (self.decode_ms_per_token / 1000)
        steps = max(1, -(-new_tokens // self.step_tokens)) + reply_tokens - 1
        work_ms = self.work_ms(prompt_tokens, new_tokens, reply_tokens)
        return (self.delay_ms(prompt_tokens) + steps * self.step_ms + work_ms) / 1000


Event = Literal["started", "finished", "aborted"]


class Record(Struct, array_like=True, gc=False):
    """Written when a request starts, and again when it ends. Times are real wall seconds."""

    event: Event
    tag: str
    """Empty without an instruction, or if `max_tokens` cut the reply short, as when warming."""
    instance: str
    arrived_at: float
    started_at: float
    at: float
    """When the event was due."""
    lag_s: float
    """How much later than `at` the server got round to it."""
    prompt_tokens: int
    cached_tokens: int
    reply_tokens: int
    paused_s: float
    """The time since its start that was not service: waits, and recomputing after pre-emption."""
    busy_s: float
    """Its time in the prefill lane, or what it added to batched steps."""
    prefilled_tokens: int
    """Those that it recomputed count again."""
    loaded_tokens: int
    """From the host tier."""
