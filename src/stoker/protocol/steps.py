"""Messages about steps, between hosts and the nodes that carry local controllers.

Any message may be lost, repeated or overtaken. A message with an `epoch` below the highest that
the node has seen for that shard is ignored; the sender of the highest is the shard's owner, and
gets everything about that shard's steps.
"""

from msgspec import Struct

from stoker.protocol.attachments import Manifests
from stoker.protocol.deltas import Delta
from stoker.protocol.outcomes import Result, Saved, Suspicion
from stoker.protocol.signals import Advice, Directive, Hint, Load, Summary


class Wire(Struct, array_like=True, gc=False, tag=True):
    """The base of everything that nodes send."""


class BegunReply(Wire):
    """The start of a reply that was interrupted, to go on at another server."""

    text: str
    tokens: list[int]
    """They are exactly what `text` becomes when it is sent back as the start of the reply."""
    prompt_tokens: int
    service_s: float = 0.0


class ChatDelta(Wire, tag="Prompt"):
    """A chat, as the messages that follow its first `base_count`, whose digest is `base_digest`."""

    chat: str
    base_count: int
    base_digest: int
    messages: list[bytes]
    options: bytes = b"{}"
    """A JSON object of further request fields, such as `max_tokens` or `tools`."""
    cache_salt: str = ""
    stream: bool = False
    suspicion: Suspicion | None = None
    salt_optional: bool = False
    """An engine without salts may serve it all the same. The result then has `cache_shared`."""
    verbatim: bool = False
    """A gateway client wrote the messages, and gets the reply as it is."""
    source: str = ""
    """If the base is not the chat's own: the chat of the same session that has it."""
    files: Manifests | None = None
    """Those that the whole chat names."""
    begun: BegunReply | None = None
    """Only controllers know of it. A step that its host sends again begins anew."""


class Target(Wire):
    """The stateful object that a call is made on."""

    object: str
    """Unique in the cluster."""
    fence: int
    order: int
    """Rises with each call on the object. A call below one already started must not start."""
    init_args: bytes
    state_version: str
    """Empty: no call has committed, so construct the object afresh."""
    state: bytes | None = None
    """Left out when the sandbox should still hold `state_version`. It may ask."""
    files: str = ""
    """For a rewind: the manifest whose files take the place of the object's own."""
    is_last_try: bool = False
    """If its object keeps what a failed call did, a failure is reported together with that."""
    is_a_retry: bool = False
    """Its object should still have what earlier attempts did. If not, it is `UNDONE`."""


class Invoke(Wire):
    """A tool call. `name` is the tool's, or `Class.method`."""

    name: str
    args: bytes
    version: str
    target: Target | None = None
    tenant: str = ""
    rules: int = 0
    """The session's loop rules. 0: the newest."""
    lineage: str = ""
    """The token of the restore that made the cluster, if one did."""
    stream: bool = False
    """What it shows is to be kept for viewers."""
    files: Manifests | None = None
    """Those that its arguments name."""
    contents: dict[str, bytes] | None = None
    """Their bytes, on the way from the node to its worker."""


class Run(Wire):
    """Host to controller. For a key that is already held, only a higher `attempt` means anything:
    it replaces a failure, or supplies what `Need` asked for."""

    instance: str
    key: str
    """The future's id, unique in the cluster and the same on each attempt."""
    shard: int
    epoch: int
    attempt: int
    session: str
    """The session's uid: its id and a token of its birth."""
    work: ChatDelta | Invoke
    timeout_s: float | None
    hint: Hint
    tries: int = 1
    """For the tool to see: how often this owner has sent the step. `attempt` is only a token."""
    fingerprint: int = 0
    """The call's fingerprint. An agent that strays may make another call under the same key."""
    pool: str = ""
    """No instance of another may run it. The sender may not know that a name has changed hands."""
    clean_up: bool = False
    """Its session has been cancelled."""
    stays: bool = False
    """It may not move to a peer, since some servers have failed it."""
    watched: bool = True
    """False: if its work has `stream`, the controller keeps the text to itself until `Follow`."""


class Done(Wire):
    """Controller to host. The controller keeps the result until `Drop`."""

    instance: str
    key: str
    shard: int
    attempt: int
    result: Result
    fence: int = 0
    fingerprint: int = 0
    """The fingerprint of the `Run` that it answers."""
    age_ms: int = 0
    """How long the result has waited. A new owner replays the session of the oldest first."""


class Kept(Wire):
    """Controller to host, in place of repeating a large `Done`: I still have this result."""

    instance: str
    key: str
    size: int


class Fetch(Wire):
    """Host to controller: I lack that result and have room for it, so send `Done` again."""

    instance: str
    key: str
    shard: int
    epoch: int


class Drop(Wire):
    """Host to controller: the future is settled or unwanted. Abort it if it runs, and forget it."""

    instance: str
    key: str
    shard: int
    epoch: int


class Drops(Wire):
    """Host to node: those of one commit, together."""

    drops: list[Drop]


class Need(Wire):
    """Controller to host: I lack the rest of the chat, or the state, and have forgotten the step.
    The host sends it again, whole."""

    instance: str
    key: str
    shard: int
    attempt: int


class Returned(Wire):
    """Controller to host: I have not started this step and never will. Place it again."""

    instance: str
    key: str
    shard: int
    attempt: int


class Moved(Wire):
    """Controller to host: `instance` holds the step now."""

    instance: str
    key: str
    shard: int
    attempt: int
    move: int


class Tokens(Wire):
    """A piece of the live text of a step that is watched."""

    key: str
    attempt: int
    offset: int
    """Characters of this attempt that came before `text`."""
    text: Delta | None
    """Empty: the text so far is withdrawn. None: it answers a `Follow`, and no more has come."""
    digest: int = 0
    """The checksum of what came before."""
    is_oldest: bool = False
    """What came before has been forgotten."""


class Texts(Wire):
    """Controller to host: the pieces that are ready together."""

    pieces: list[Tokens]


class Follow(Wire):
    """Host to controller: this step is watched. Send its text from this position on."""

    instance: str
    key: str
    shard: int
    epoch: int
    offset: int
    digest: int


class Trial(Wire):
    """Controller to host, at each tick while the engine has a step with a `suspicion`: what is
    known of that step if the controller is never heard from again."""

    key: str
    attempt: int
    if_lost: Suspicion
    waits_on: str = ""
    """Its instance, if the engine does not get it until the host has answered with `Noted`."""


class Noted(Wire):
    """Host to controller: the ledger has what a `Trial` has said, or need not have it."""

    instance: str
    key: str


class BlobShares(Wire):
    """How the blob store is divided. No tenant is charged for a directory's save until it commits,
    so its sandbox must keep it within the tenant's share."""

    times_free: float
    """A tenant may hold this many times the free space."""
    reserved_bytes: int
    """Or this much, whatever the others hold."""
    charged_bytes: int
    largest: dict[str, int]
    """The charges of the tenants that hold the most."""


class Sync(Wire):
    """Host to node, about once a second and on a takeover. The node answers with `Holding`, and
    sends `Done` or `Kept` for these shards' results that it has kept for long or sent elsewhere."""

    round: int
    epochs: dict[int, int]
    hears_you: bool = True
    """False: the host takes every instance of this node for lost."""
    takeover: int | None = None
    """The number of the takeover of these shards, if their new owner waits for the answer."""
    membership: bytes | None = None
    """Its version, if the host has just read that. The node then need not poll the ledger."""
    shares: BlobShares | None = None


class Departed(Wire):
    """Host to node: these shards left the cell in these epochs, so nobody wants their steps."""

    epochs: dict[int, int]


class Holding(Wire):
    """Node to host: the keys of these shards, by instance: queued, offered, running or finished."""

    round: int
    keys: dict[str, dict[int, list[str]]]
    """Instance, then shard."""
    takeover: int | None = None
    queued: list[str] = []
    """The keys of the steps that have not begun."""


class Advise(Wire):
    """Host to a model server's controller. `prompt` brings the chat, where it is to be warmed."""

    instance: str
    chat: str
    advice: Advice
    prompt: ChatDelta | None = None


class Discard(Wire):
    """Host to sandbox: these objects' agent has ended."""

    instance: str
    session: str
    objects: list[str]


class Release(Wire):
    """Host to sandbox: stop serving this binding, for good, then answer `Released`."""

    instance: str
    session: str
    shard: int
    epoch: int
    fence: int
    saves: bool = False
    """First save the files that have changed since their objects' last calls."""


class Released(Wire):
    """Sandbox to host: nothing of this binding runs here, and nothing ever will.

    Only the incarnation that the binding names may be believed.
    """

    instance: str
    incarnation: str
    session: str
    fence: int
    saved: tuple[Saved, ...] = ()


class Report(Wire):
    """Node to every host, the global controller and its peers' nodes. It is the heartbeat too.
    An instance that cannot serve (its engine is down, its lease has lapsed) is left out."""

    node: str
    incarnation: str
    loads: list[Load]
    warnings: list[str] = []
    runs_tools: bool = False
    """Its sandboxes run stateless calls, even if they are left out for lack of a lease."""


class Summarise(Wire):
    """Host to global controller."""

    summary: Summary


class Publish(Wire):
    """Global controller to everyone. Only a higher (election, counter) replaces the last one."""

    election: int
    counter: int
    directive: Directive
