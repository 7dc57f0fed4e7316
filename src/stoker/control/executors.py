"""What a local controller needs of the thing that it controls."""

from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import Protocol, runtime_checkable

from msgspec import Struct

from stoker.policy.interface import Evict, Rank
from stoker.protocol.bindings import Parting
from stoker.protocol.deltas import Delta
from stoker.protocol.grace import Contact, Counted
from stoker.protocol.outcomes import Result, Saved
from stoker.protocol.signals import Instance
from stoker.protocol.steps import BlobShares, Discard, Release, Run
from stoker.protocol.succession import Estate, Yielded


class ListedTokens(Struct):
    """The ids of a reply's tokens so far, as its stream has listed them."""

    tokens: list[int] = []
    prompt_tokens: int = 0
    earlier: list[int] = []
    """Those of earlier requests, which end this one's prompt."""
    ended: bool = False
    """The model has stopped, so there is no rest to ask for."""


class Completion(Struct, frozen=True):
    chat: str
    messages: Sequence[bytes]
    options: bytes
    priority: int = 0
    cache_salt: str = ""
    timeout_s: float | None = None
    on_text: Callable[[Delta], None] | None = None
    """Stream the reply, and pass each piece here."""
    salt_optional: bool = False
    on_progress: Callable[[], None] | None = None
    """Called for a piece of a stream that has nothing to show, such as a signature."""
    on_reset: Callable[[], None] | None = None
    """Called when the text so far is thrown away."""
    verbatim: bool = False
    """A gateway client wrote the messages, and gets the reply as it is."""
    warming: bool = False
    """It is sent only to fill the cache."""
    may_move: bool = False
    """This is its first attempt, and its pool has other servers."""
    is_watched: Callable[[], bool] | None = None
    """With this, a stream's pieces may be gathered, and for longer while it says False."""
    owner: str = ""
    """The host that its text goes to. The streams of one host are read together."""
    listed: ListedTokens | None = None
    """The reply may be interrupted, so a `ContinuingEngine` keeps this up to date."""


class ModelServer(Protocol):
    """One model server."""

    async def describe(self) -> Instance | None:
        """Probe it. None: it is down or still loading."""

    def complete(self, completion: Completion) -> Awaitable[Result]:
        """Failures are results, with a `suspicion` if the server broke off after it had the
        request. Cancelling aborts the request. Fills in the token counts."""

    def order(self, orders: Sequence[Rank | Evict]) -> None:
        """Pass on what the engine understands, in order, without waiting."""

    async def close(self) -> None: ...


@runtime_checkable
class TokenEngine(Protocol):
    """What an engine adds that takes prompts as token ids."""

    async def prefill(self, completion: Completion, digest: int, tokens: int) -> Result | None:
        """Compute the first `tokens` of the prompt that `digest` names. None: send it as text."""


@runtime_checkable
class ContinuingEngine(ModelServer, Protocol):
    """What an engine adds that goes on with an assistant's last message, if it is asked to."""

    def can_interrupt(self, options: bytes) -> bool:
        """Whether it would stream such a call, and list its tokens."""

    async def tokenize(self, completion: Completion) -> list[int] | None: ...
    async def detokenize(self, tokens: list[int]) -> str | None:
        """Both give None if they fail."""


@runtime_checkable
class ListingEngine(Protocol):
    """What an engine adds that may be known to be right only by its first list of models."""

    @property
    def identity(self) -> str:
        """The same after a restart, unless the operator has named another server or model."""

    @property
    def first_list(self) -> list[str]:
        """Empty unless it is held to such a list."""

    def hold_to(self, names: list[str]) -> None: ...


@runtime_checkable
class RemoteEngine(ModelServer, Protocol):
    """What an engine in another process adds, since it can hang or turn requests away."""

    unresponsive: bool
    """Its last probe timed out."""
    answering: bool
    """Its last probe failed with an HTTP status, and no request has shown that it died."""

    async def is_ready(self) -> bool:
        """False: by its own account it is warming up or shutting down."""

    async def shows_work(self) -> bool:
        """Ask what it can answer only by working. False, or no answer: it may be stuck."""

    async def active_requests(self) -> int | None:
        """How many its scheduler holds. None: it does not say, or is not seen to make progress."""

    def shunned(self, now: float) -> bool:
        """Whether it has asked to be left alone, or keeps refusing requests."""

    def trouble(self, now: float) -> str:
        """What is wrong, to follow its name in a sentence. Empty if nothing is known to be."""


class SandboxListener(Protocol):
    """One of the first three is called once for each start that is not aborted, and never from
    inside `start`."""

    def finished(self, run: Run, result: Result) -> None: ...
    def needs_state(self, run: Run) -> None: ...
    def unbound(self, run: Run) -> None:
        """The step's binding is dead here. The step is forgotten; `released` may follow."""

    def shown(self, run: Run, text: str) -> None: ...
    def released(
        self, instance: str, session: str, shard: int, fence: int, saved: tuple[Saved, ...]
    ) -> None: ...


class NodeSandboxes(Protocol):
    """All the sandboxes of one node, with their bindings and their lease."""

    @property
    def versions(self) -> tuple[str, ...]: ...
    @property
    def code(self) -> str: ...

    async def run(self, listener: SandboxListener) -> None:
        """Keep workers and the lease alive until cancelled."""

    @property
    def ready(self) -> bool:
        """Whether workers are up, which is all that a stateless call needs."""

    @property
    def serving(self) -> bool:
        """Whether workers are up and the lease holds."""

    @property
    def has_bindings(self) -> bool: ...

    def leave(self) -> bool:
        """End every object, and save the idle ones' files. Repeat it while it returns True."""

    def partings(self) -> list[Parting]:
        """After `leave`: the saves that may not have committed."""

    def bequeath(self) -> Estate:
        """The node's new process takes over. This and the next two are for the old one."""

    def must_serve(self, run: Run) -> bool:
        """Whether this call needs the copy of its object that is here. If not, that is ended."""

    def yield_objects(self, names: Collection[str]) -> list[Yielded]:
        """End some of these that are idle, and list those of which nothing is left."""

    def inherit(self, estate: Estate) -> None:
        """The calls of its objects wait, and no release of theirs is answered, until `take`."""

    def take(self, yielded: Yielded) -> None: ...

    def start(self, run: Run) -> None:
        """Enforces `run.timeout_s`. `run.instance` names the sandbox."""

    def abort(self, run: Run) -> None: ...
    def discard(self, message: Discard) -> None: ...
    def release(self, message: Release) -> None: ...
    def on_shares(self, shares: BlobShares) -> None: ...
    def count(self, contact: Contact) -> Counted: ...
