"""What the parts of a policy tell each other. The runtime carries these without reading them.

Durations are in the workload's seconds: real ones times the cluster's `speed`.
"""

from enum import IntEnum

from msgspec import Struct, field

from stoker.protocol.costs import PRIOR, Costs
from stoker.protocol.histogram import Histogram

UNLIMITED = 1e9
"""JSON has no infinity."""
Ranks = tuple[tuple[float, float], ...]
"""(Seconds from now, hits expected per second held from then on). The first is at 0."""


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
    host_cache_tokens: int = 0
    """The size of its second tier of cache, in the host's memory."""
    context_tokens: int = 0
    """The most that a prompt and its reply may have together. 0: unknown."""
    one_tenant: bool = False
    """It would refuse the calls of a cluster with several tenants."""
    store_tokens: int = 0
    """Its part of a store that its pool shares, disks included, as the operator has stated it."""


class Length(IntEnum):
    """What a call has declared, or else what its session's last calls of that name were."""

    UNKNOWN = 0
    SHORT = 1
    LONG = 2


class Outlook(Struct, array_like=True, gc=False):
    """What a model step's price depends on, so that its controller can follow that as it runs."""

    floor_s: float
    """Its turn's floor so far, with the tools that are running."""
    least_s: float
    """A low estimate of the whole floor."""
    model_share: float
    """The share of its turn's time that models take."""
    weight: float = 1.0
    """Its tenant's."""
    serial: bool = False
    """Turns of its kind seldom run two agents at once."""
    stored_k: float = 0.0
    """The part of its prompt that a shared store should have."""
    quoted: float = 0.0
    """What it was expected to cost on the server that it was sent to."""
    shared_k: float = 0.0
    known_k: float = 0.0
    """The parts of its prompt that other chats, and that any steps, have brought to the store."""
    kept: bool | None = None
    """Whether its chat's last server takes the store to have it still. None: that was not asked."""


class Hint(Struct, array_like=True, gc=False):
    """Host to local controller, with each step."""

    expected_s: float = 0.0
    """A tool's typical run time. 0: unknown."""
    priority: float = 0.0
    """The plain scheduler starts the lowest first."""
    tenant: str = ""
    age_s: float = 0.0
    """Since its turn began."""
    path_s: float = 0.0
    """How long the steps that it depends on would have taken with no waiting. The rest of `age_s`
    has been lost."""
    floor_s: float = 0.0
    """Its turn's floor so far: the longest such path, with this step's `new_s`."""
    rest_s: float = 0.0
    """A low estimate of what the turn's floor will still grow by."""
    new_s: float = 0.0
    """The prefill of the part of its prompt that no server has had."""
    width: int = 1
    """Its turn's outstanding steps, itself included. At 1 the whole turn waits for it."""
    length: Length = Length.UNKNOWN
    unsent: int = 0
    """Its turn's further calls, which its host will send as the outstanding ones end."""
    outlook: Outlook | None = None
    """None unless it was placed by its price."""


class Advice(Struct, array_like=True, gc=False):
    """Host to local controller, about a chat between its steps."""

    release: bool = False
    """The chat is over here. The controller also forgets its transcript."""
    ranks: Ranks = ()
    """Empty until such waits have been seen."""
    wait_s: float = 0.0
    """The mean time until the chat's next step. 0: unknown."""
    working: bool = True
    """It waits for a tool, and not for its user, other agents or the concurrency limit. So does a
    chat that has had no advice since its last step."""
    moved: bool = False
    """It is released because it goes on at another server, which shares this one's store."""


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
    refusing: bool = False
    """Send it no new steps. It goes on with those that it has started."""
    costs: Costs | None = None
    """A model server's own fit, once it has one."""
    slowness: float = 1.0
    """The time between a reply's tokens, over what it would be alone."""
    token_s: float = 0.0
    decode_s: float = 0.0
    """The sum of `Costs.decode` over its running and queued steps."""
    cache_k: float = 0.0
    """The size of its largest tier of cache. 0: unknown."""
    evict_age_s: float = 3600.0
    """How long an unused prefix lasts there."""
    recompute: float = 0.0
    """The share of its time that goes on prefill beyond each step's `Hint.new_s`."""
    memory_fill: float = 0.0
    """The share of its first tier that its running and queued steps need."""
    extra: tuple[float, ...] = ()
    """For a user's own policy."""
    unsound: bool = False
    """It is `refusing` because it cannot serve, and not merely because it is busy."""
    price: float = 0.0
    """The sum of the prices of its running and queued steps."""
    probes: int = 0
    """Though it is slow, send it steps until it has this many, to show whether it still is."""
    stored_k: float = 0.0
    kept_k: float = 0.0
    """What its chats take of a shared store, and the part of that which it refreshes."""


class Tally(Struct):
    """What hosts have seen of one kind of session. Tallies add up."""

    turns: float = 0.0
    steps: dict[str, float] = {}
    short: dict[str, float] = {}
    """Its steps, and the short ones among them, by name. First steps have names of their own."""
    width: float = 0.0
    """The sum of the most agents that each turn had at work."""
    pools: dict[str, float] = {}
    """The turns that used each."""
    floors: Histogram = field(default_factory=Histogram)
    waits: dict[str, Histogram] = {}
    """Between a chat's steps, by what it waited for."""
    widest: float = 0.0
    """The largest term of `width`."""
    model_s: float = 0.0
    tools_s: float = 0.0
    """What its steps would have taken alone."""


class Wait(Struct, array_like=True, frozen=True):
    mean_s: float = 0.0
    median_s: float = 0.0
    ranks: Ranks = ()


class Table(Struct, frozen=True):
    """What to expect of a turn of one kind."""

    steps: float = 0.0
    short_steps: float = 0.0
    short: dict[str, float] = {}
    """The chance that a step is short, by its name in the tally."""
    width: float = 1.0
    pools: tuple[str, ...] = ()
    floor_s: float = 0.0
    """A low estimate."""
    waits: dict[str, Wait] = {}
    model_share: float = 1.0
    """Of the time of its steps."""


class Demand(Struct):
    """One host's agents whose turns use one pool. One with several calls counts for each."""

    running: float = 0.0
    """With those that are expected of turns that have just begun."""
    wanting: float = 0.0
    """With those that are held, too."""
    tenants: int = 0
    largest: dict[str, float] = {}
    """The tenants that have the most of `wanting`."""
    steps: int = 0
    """The steps that the concurrency limit has let go, and that have yet to commit."""
    replies: Histogram | None = None
    """Their lengths in tokens. It comes with the tallies."""
    late_per_s: float = 0.0
    bearable_per_s: float = 0.0
    """The short steps that were late for a wait at its instances, and those that may be."""
    short_per_s: float = 0.0
    missed_per_s: float = 0.0
    """The short steps of its users, and those that were late for any wait, here or elsewhere."""
    goal: float = 0.0
    """The slowdown that nearly all of its recent turns kept within. 0: too few have ended."""
    moves: float = 0.0
    found: float = 0.0
    """Recent chats that changed server, and those whose context the new one had."""
    paused_k: float = 0.0
    """The contexts of its paused agents."""
    refused: int = 0
    """The sessions that would use it, and that wait to be admitted or are expected back."""


class Allowance(Struct, array_like=True, frozen=True):
    """How many agents may run, and how many want to, on all hosts together."""

    limit: float
    wanting: float


class PoolPlan(Struct):
    """The global controller's word on one pool."""

    costs: Costs = PRIOR
    slowness: float = 1.0
    """The mean of `Load.slowness`."""
    token_s: float = PRIOR.step_s
    """A step of the mean server, with no prefill in it."""
    cached: bool = False
    """Its instances are model servers with caches of a known size."""
    cache_fill: float = 0.0
    chat_fill: float = 0.0
    """The share of a cache that the mean working chat takes."""
    chat_decode_s: float = 0.0
    paced: bool = True
    """Some of its turns are so brief that one long prefill would ruin them."""
    short_reply_tokens: float = 16.0
    """Nearly every reply is longer."""
    slow: dict[str, float] = {}
    """Routing weights: how many times as long as usual each slow instance takes."""
    pressure: float = 0.0
    """The load on whatever runs out first. 1 is all that the pool should take."""
    limit: float = UNLIMITED
    """The agents that may run."""
    allowance: Allowance = Allowance(UNLIMITED, 0.0)
    """For all tenants together, but those in `floods`."""
    floods: dict[str, Allowance] = {}
    """The share of each tenant that alone wants more than the whole pool."""
    fair_share: float = 0.0
    """The weighted max-min share, in agents, of a tenant of weight 1."""
    shares: dict[str, float] = {}
    """For each tenant that wants more than its share: how many times as much."""
    instances: int = 1
    steady: float = 1.0
    """The mean `limit` of the last minutes, over the present one."""
    strain: float = 0.0
    """From 0 to 1: how far its users' late steps have gone beyond what is promised."""
    probed: bool = False
    """Its requests slow each other, so hosts find out whether it has a shared store."""
    priced: bool = False
    """Steps are placed by their prices."""
    pausing: bool = False
    """At the limit, agents pause after long tool calls. Their contexts will be kept."""
    pause_at: float = 1.0
    """The share of the limit at which they do."""
    spacious: bool = False
    """Its store has room for many more of them, so they keep no new session out."""
    goal: float = 3.0
    """The slowdown that a step's slack is reckoned against."""
    price: float = 1.0
    """The mean of `Load.price`."""
    shared: bool = False
    """Its servers share a store, so a chat can change server and keep its context."""
    store_age_s: float = UNLIMITED
    """How long that store keeps a context that nobody uses."""
    least_worth: float = 0.0
    """A context that is worth more is refreshed before then."""
    lane_fill: float = 0.0
    lane_backlog_s: float = 1.0
    """The mean prefill that waits for a lane, over the second, which is what should. From 1, agents
    that have lost their contexts pause. It is 0 while the caches hold all working agents."""


class Summary(Struct):
    """Host to global controller, a few times a second."""

    host: str
    running_agents: int = 0
    gated_agents: int = 0
    waiting_sessions: int = 0
    """Refused admission, and expected back."""
    share: float = 0.0
    """The host's share of the shards."""
    pools: dict[str, Demand] = {}
    tallies: dict[str, Tally] = {}
    """The tallies by kind of session. They come only every few seconds."""
    extra: tuple[float, ...] = ()
    """For a user's own policy."""


class Directive(Struct):
    """Global controller to everyone: the published policy."""

    running_agents_max: float | None = None
    admissions_per_s: float | None = None
    """These two are only shown to the operator."""
    extra: dict[str, float] = {}
    """For a user's own policy."""
    pools: dict[str, PoolPlan] = {}
    tables: dict[str, Table] = {}
    """The tables by kind of session. Each directive renews only some."""
    warning: str = ""
    """The global controller's own, which hosts show to the operator."""
