"""What the parts of a policy tell each other. The runtime carries these without reading them.

Durations are in the workload's seconds: real ones times the cluster's `speed`.
"""

from enum import IntEnum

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


class Record(IntEnum):
    """What a session's last runs of a tool or model were like."""

    LONG = -1
    """The last with arguments like these was long."""
    NONE = 0
    MIXED = 1
    """At least one was long."""
    LIKELY_BRIEF = 2
    """All were short, but none had arguments like these."""
    BRIEF = 3
    """Those with arguments like these were short."""


class Hint(Struct, array_like=True, gc=False):
    """Host to local controller, with each step."""

    expected_s: float = 0.0
    """A tool's typical run time. 0: unknown."""
    priority: float = 0.0
    """Lowest goes first. Under `aware`, the seconds that the step can wait at no harm."""
    resuming: bool = False
    """The agent has been waiting for a person or for other agents."""
    tenant: str = ""
    record: Record = Record.NONE


class Advice(Struct, array_like=True, gc=False):
    """Host to local controller, about a chat between its steps."""

    release: bool = False
    """The chat is over here. The controller also forgets its transcript."""
    ranks: tuple[tuple[float, float], ...] = ()
    """(Seconds from now, hits expected per second held from then on). The first is at 0."""


class Load(Struct, array_like=True, gc=False):
    """Local controller to hosts, its peers and the global controller, a few times a second."""

    instance: str
    running: int = 0
    queued: int = 0
    cache_fill: float = 0.0
    prefill_busy: float = 0.0
    hit_rate_predicted: float = 0.0
    hit_rate_observed: float = 0.0
    pace: float = 0.0
    """Time for a unit of work, to compare within a pool. 0: not known yet."""
    pace_doubt: float = 1.0
    """The factor by which `pace` may be too high."""
    contexts: float = 0.0
    """Chats that are expected back soon. `cache_fill` is the share of the cache that they need."""
    backlog_s: float = 0.0
    """Prefill that is under way or waiting."""
    prefill_s_per_byte: float = 0.0
    strain: float = 0.0
    """The load on whatever runs out first there. 1 is all that it can take."""
    late_per_s: float = 0.0
    late_resuming_per_s: float = 0.0
    """Short steps that took over three times their warm time, `resuming` ones apart."""
    overdue_per_s: float = 0.0
    """Those of both that also took over three times their service time."""
    refusing: bool = False
    """Send it no new steps. It goes on with those that it has started."""
    cache_in_use: float = 0.0
    """The share of the cache that the running requests hold."""


class Summary(Struct):
    """Host to global controller, a few times a second."""

    host: str
    running_agents: int = 0
    gated_agents: int = 0
    waiting_sessions: int = 0
    """Refused at the door, and expected back."""
    admissions_per_s: float | None = None
    share: float = 0.0
    """Of the shards."""
    short_per_s: float = 0.0
    gated_short_per_s: float = 0.0
    """Short steps, and those of them that the gate made late."""
    long_share: float = 1.0
    """Of the steps, those in turns that are long enough to bear a wait at the gate."""
    places_taken: float = 0.0
    """Working turns, and idle sessions that will soon begin one."""
    repairing: bool = False
    """It has just seen a fleet that was coping lose instances."""


class Directive(Struct):
    """Global controller to everyone: the published policy."""

    running_agents_max: float | None = None
    admissions_per_s: float | None = None
    running_agents: int = 0
    pressure: float = 0.0
    """The busiest pool's load over what it can bear."""
    extra: dict[str, float] = {}
    """For a user's own policy."""
    strain: float = 1.0
    """The busiest pool's load over all that it can take."""
    places_taken: float = 0.0
    """On all hosts."""
    repairing: bool = False
    """The load is high only while lost contexts are made again, so no host holds turns."""
