"""What the parts of a policy tell each other. The runtime carries these without reading them."""

from msgspec import Struct


class Instance(Struct, frozen=True):
    """What is known of a model server or sandbox before it is watched."""

    name: str
    pool: str
    slots: int
    cache_tokens: int = 0
    """0: unknown, or a sandbox."""
    block_tokens: int = 0
    hints: bool = False
    """Whether the engine obeys ranks."""


class Hint(Struct, array_like=True, gc=False):
    """Host to local controller, with each step."""

    expected_s: float = 0.0
    priority: float = 0.0


class Advice(Struct, array_like=True, gc=False):
    """Host to local controller, about a chat between its steps."""

    release: bool = False
    """The chat is over here. The controller also forgets its transcript."""


class Load(Struct, array_like=True, gc=False):
    """Local controller to hosts, its peers and the global controller, a few times a second."""

    instance: str
    running: int = 0
    queued: int = 0
    cache_fill: float = 0.0
    prefill_busy: float = 0.0
    hit_rate_predicted: float = 0.0
    hit_rate_observed: float = 0.0


class Summary(Struct):
    """Host to global controller, a few times a second."""

    host: str
    running_agents: int = 0
    gated_agents: int = 0


class Directive(Struct):
    """Global controller to everyone: the published policy."""

    running_agents_max: float | None = None
    admissions_per_s: float | None = None
    extra: dict[str, float] = {}
