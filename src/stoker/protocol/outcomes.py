"""How a call ended, and the journal entry that records it. Values are JSON everywhere."""

from enum import IntEnum

import msgspec
from msgspec import Struct


class OutcomeStatus(IntEnum):
    OK = 0
    FAILED = 1
    """The value is a `Failure`."""
    CANCELLED = 2
    RESTARTED = 3
    """An agent starts afresh. The value is its new arguments."""


OK = OutcomeStatus.OK
"""For hot paths: reading a member from its class takes four times as long."""


class Retry(IntEnum):
    """What the host may do about a failed attempt."""

    NEVER = 0
    COUNTED = 1
    """The step itself failed: try again while the call has retries left."""
    FREE = 2
    """The instance failed (down, overloaded, lease lost): try again, elsewhere if possible."""
    PARK = 3
    """The code must be fixed: commit nothing, park the session, and try again once it resumes."""


class Failure(Struct):
    """`kind` is an exception's class name, or a word such as `Timeout` or `ContextTooLong`."""

    kind: str
    message: str
    traceback: str = ""


NOT_WAITED_OUT = ("BadRequest", "QuotaSpent")
"""A call that every model server fails so ends, even if they all fail every request so."""


class Timing(Struct, array_like=True, gc=False):
    """Where a step's time went, in real seconds."""

    instance: str = ""
    queued_s: float = 0.0
    """The time in local controllers' queues."""
    service_s: float = 0.0
    """The time from its start on the instance to its end."""
    recompute_s: float = 0.0
    """The estimated part of `service_s` spent on a lost context or on restoring state."""
    prompt_tokens: int = 0
    cached_tokens: int = -1
    """-1: the engine did not say."""
    output_tokens: int = 0
    """-1: the reply was cut, and the engine did not count it."""
    moves: int = 0
    gated_s: float = 0.0
    """Held on the host for capacity. The host fills this in, and `attempts`."""
    attempts: int = 1
    """In a controller's result, 0: the request was held back, and never reached its server."""
    warmed_s: float = 0.0
    """The part of `queued_s` in which its instance was computing its prompt, a slice at a time."""
    reasoning_tokens: int = 0
    """The part of `output_tokens` that the engine counted as reasoning."""


class Suspicion(Struct, array_like=True, gc=False, frozen=True):
    """What a model step's attempts have shown of it. The host passes it from one to the next."""

    crashes: int = 0
    """Engines that went down while they had the request."""
    longest_s: float = 0.0
    """The longest that one of them lasted with it."""
    strikes: int = 0
    """The last crashes in a row that nothing else explains."""
    aborts: int = 0
    """Replies that an engine has aborted since the last crash."""


class NewFile(Struct, array_like=True, gc=False, frozen=True):
    """What `File.save` was given."""

    name: str
    path: str
    data: bytes
    sha256: str


class KeptFile(Struct, array_like=True, gc=False, frozen=True):
    """The same, once it is stored as a layer of its own."""

    name: str
    manifest: str
    layer: int


class Holds(Struct, array_like=True, gc=False, frozen=True):
    """What an object has after a call, besides its snapshot, and the files that the call saved."""

    warm_s: float
    """For how long its sandbox should keep it, once its session waits."""
    layers: tuple[int, ...] = ()
    """The numbers of the layers that its directory needs."""
    added: tuple[str, ...] = ()
    """The blobs that the call has written, named without their shard."""
    blobs: int = 0
    """How many the layers have in all."""
    checkpoint: str = ""
    """The name under which the session keeps these files from now on. The host writes this field
    and the next two."""
    follower: str = ""
    """The name that moves to these files, if it still follows the object or is `checkpoint`."""
    object: str = ""
    """What clients call the object: `CLASS@AGENT:NUMBER`."""
    files: tuple[KeptFile, ...] = ()
    """The session keeps these from now on. Their blobs are among `added`."""

    @property
    def sets_a_name(self) -> bool:
        return bool(self.checkpoint or self.follower or self.files)


class Saved(Struct, array_like=True, gc=False, frozen=True, tag=30):
    """What an object's programs wrote after its last call, saved as it left its sandbox. It is a
    record too, and from then on calls that would start from `base` start from `state_version`."""

    base: str
    state_version: str
    """It has the snapshot of `base`, and the newer files."""
    holds: Holds


def manifest_in(state_version: str) -> str:
    """The blob that describes the object's directory. Empty if it has none."""
    return state_version.partition(" ")[2]


class Result(Struct, array_like=True, gc=False):
    """One attempt's outcome. A model step's value is the JSON of the assistant's message."""

    status: OutcomeStatus
    value: bytes
    timing: Timing
    retry: Retry = Retry.NEVER
    state: bytes | None = None
    """A stateful object's snapshot after a call that succeeded."""
    state_version: str = ""
    """Names the attempt that made `state`, uniquely. `manifest_in` reads the rest."""
    finish_reason: str = ""
    suspicion: Suspicion | None = None
    cache_shared: bool = False
    """The prompt had an optional salt, and the engine is not known to honour salts."""
    stop: str = ""
    """The call's stop string that ended the reply, if the engine named one."""
    unsound: bool = False
    """The failure is its model server's or its sandbox's own, and says nothing of the request."""
    holds: Holds | None = None
    files: tuple[NewFile, ...] = ()
    """Only on the way from a worker to its node, which stores them and notes that in `holds`."""
    raised: bool = False
    """The call has failed for good, and `value` says why. Its object keeps what it did, so this
    travels as a success, with that state."""

    @property
    def size(self) -> int:
        return len(self.value) + len(self.state or b"")

    def fills(self, context_tokens: int) -> bool:
        """Whether the context cut it. Engines keep the last token or two for themselves."""
        tokens = self.timing.prompt_tokens + self.timing.output_tokens + 2
        return self.finish_reason == "length" and 0 < context_tokens <= tokens


UNDONE = "Undone"
"""The kind of a free failure: the work of a call's earlier attempts is lost, so none counts."""


def failed(kind: str, message: str, retry: Retry = Retry.NEVER, traceback: str = "") -> Result:
    value = msgspec.json.encode(Failure(kind, message, traceback))
    return Result(OutcomeStatus.FAILED, value, Timing(), retry)


CANCEL_INDEX = -1
"""The `index` of an entry that tells the agent itself to stop."""


class Entry(Struct, array_like=True, gc=False, tag=0):
    """One line of an agent's journal: the committed outcome of its call number `index`."""

    agent: str
    index: int
    fingerprint: int
    status: OutcomeStatus
    value: bytes
    """On a host, once its agent has had it, anything that has a length and gives `bytes`."""
    at: float
    """The wall time of the proposal. It becomes the agent's clock, which never runs backwards."""
    timing: Timing | None = None
    state: bytes | None = None
    state_version: str = ""
    finish_reason: str = ""
    holds: Holds | None = None
    lent: tuple[str, int] | None = None
    """The object that `state` belongs to, if it has been passed between agents."""
    pool: str = ""
    """A step's pool. Empty before format 4."""
    stop: str = ""
    """As in `Result`. Empty before format 4."""
    label: str | None = None
    """Only a model's call has one, if viewers may come back for it at another owner."""
