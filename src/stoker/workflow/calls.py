"""The boundary between an agent's code and the host that runs it."""

from __future__ import annotations

from array import array
from collections.abc import Sequence
from dataclasses import dataclass
from enum import StrEnum
from typing import NamedTuple, Protocol

from msgspec import Raw, Struct, json

from stoker.protocol.attachments import Attachment
from stoker.protocol.outcomes import Entry, Failure, OutcomeStatus
from stoker.protocol.signals import Length
from stoker.protocol.transcript import Transcript

LOOP_RULES = 6
"""The version of the rules by which an agent's loop runs things. A new session records it, and
all its agents follow those rules until its first agent restarts, which records the newest."""
KNOWN_LOOP_RULES = range(1, LOOP_RULES + 1)
"""The rules that this release can replay."""
SLOW_REPLAY_S = 1.0
"""An agent whose replay takes more CPU time is named, in the status and by a rehearsal."""
UNREAD = "$unread"
"""A key beside a restart's arguments. It holds committed messages that nobody read."""
CONVERSATIONS = "$conversations"
"""A key beside a restart's arguments. It names the chats that a framework's history continues."""
QUOTED = "$quoted"
"""A key beside a restart's arguments. It holds those of them that quote such a chat."""
HAS_FALLBACK = "$has_fallback"
"""An option by which an integration sets `Call.has_fallback`. It is no part of the request."""
OUTAGES = ("BrokenStream", "EngineDown", "EngineError", "Overloaded", "Timeout", "Unauthorized")
"""The kinds of failure with which such a call may end, where another call would have waited."""
OF_A_TIMEOUT = b'{"timeout":true}'
"""The arguments of a sleep that is for any other timer than `asyncio.sleep`."""


class CallKind(StrEnum):
    MODEL = "model"
    TOOL = "tool"
    METHOD = "method"
    AGENT = "agent"
    SLEEP = "sleep"
    RECEIVE = "receive"
    EMIT = "emit"
    QUESTION = "question"
    DROP = "drop"
    """It gives up a checkpoint."""


FROM_THE_USER = CallKind.RECEIVE, CallKind.QUESTION


@dataclass(slots=True, eq=False)
class ChatState:
    number: int
    """Unique within its agent, across restarts."""
    transcript: Transcript
    home: str | None = None
    """The host's to write: the instance that last held the first `home_count` messages."""
    home_count: int = 0
    is_borrowed: bool = False
    """The host's to write: its home holds those messages under another chat's name."""
    pool: str = ""
    """The host's to write: the only pool whose servers may see it."""
    attachments: tuple[int, int, tuple[Attachment, ...]] = 0, 0, ()
    """The host's to write: a count of messages, their digest, and the files that they name."""


@dataclass(slots=True, eq=False)
class ObjectState:
    """A stateful object as of the last call whose outcome its agent accepted."""

    number: int
    init_args: bytes
    state: bytes | None = None
    state_version: str = ""
    fence: int = 0
    """The host's to write: the binding under which `state` was made."""
    method: str = ""
    """The full name of any one of its methods, by which to find its class."""
    lent: tuple[str, int] | None = None
    """As in `Call`, if it came as an argument."""


class PassedChat(Struct):
    """A chat that an agent's arguments name by this key. It never changes."""

    key: str
    state: ChatState


class GivenChat(Struct, array_like=True, frozen=True):
    """The same, as the run that has those arguments gets it. The rest is as in `Transcript`."""

    key: str
    digests: bytes
    sizes: bytes
    prompts: list[bytes]
    messages: list[bytes] | None
    """A worker gets these only if its agent reads its chats."""

    @classmethod
    def of(cls, key: str, transcript: Transcript) -> GivenChat:
        digests, sizes = bytes(transcript.digests), bytes(transcript.sizes)
        return cls(key, digests, sizes, transcript.prompts or [], transcript.messages)

    def transcript(self) -> Transcript:
        """A new one, which may be added to."""
        made = Transcript()
        made.digests, made.sizes = array("Q", self.digests), array("Q", self.sizes)
        made.messages = [*self.messages] if self.messages else [b""] * (len(made.sizes) - 1)
        made.prompts = [*self.prompts]
        return made


class Fork(NamedTuple):
    """A chat begins with the first `base` messages of another, which its host has already."""

    state: ChatState
    source: int
    """That one's number. Those of `RunStart.chats` count down from -1."""
    base: int
    digest: int
    behind: ChatState | None
    """The other chat, if its host lacks some of its messages."""


class Call(Struct, array_like=True, eq=False, gc=False):
    """A call whose dependencies are resolved. The host answers it with exactly one `Entry`."""

    index: int
    kind: CallKind
    name: str
    """A tool's or agent's name, `Class.method`, or a model pool."""
    args: bytes
    """A JSON object by parameter name. For a model, the options; for an event, the value."""
    fingerprint: int
    at: float
    """The agent's clock when it became ready. For a sleep, the wall time to wake."""
    after: tuple[int, ...] = ()
    """Its dependencies, and the call whose entry was being fed when it was made."""
    retries: int = 0
    timeout_s: float | None = None
    chat: ChatState | None = None
    """Its transcript is the whole prompt until this call is settled or cancelled."""
    object: ObjectState | None = None
    length: Length = Length.UNKNOWN
    label: str = ""
    """The label of its provisional output. It is no part of the fingerprint."""
    schema: bytes = b""
    """For a question: the JSON Schema of its answer."""
    lent: tuple[str, int] | None = None
    """Once its object has been passed to a child: the object's maker, and its number there."""
    keeps: bool = False
    """Its object keeps what a failed call did, so a retry or a save follows a failure."""
    has_fallback: bool = False
    """Another model can answer instead, so it does not wait long for a server."""
    chats: tuple[PassedChat, ...] = ()
    """For an agent: those that its arguments name."""
    replaces: tuple[int, ...] = ()
    """For an event: the calls that have ended since the last. It is no part of the fingerprint."""


class Trial(NamedTuple):
    """What is known of the run that a replay repeats. See `trials`."""

    is_new_code: bool
    at_rest: bool
    """Its session was waiting, with no call in flight."""
    entries: int = 0
    """The length of its journal."""
    fingerprint: int = 0
    """For a child, that of the call which its parent's replay has made."""
    is_replaced: bool = False
    """It has restarted under another call, so it would ignore this one's arguments."""
    recorded: int = -1
    """The last step with a stored decision. A replay that moves to another worker also gets those
    that it has made itself, which say nothing of the earlier run."""
    waited_at: int = -1
    """A step of this turn after which it had neither returned nor any work under way."""
    has_moved: bool = False
    """It was waiting on another version. This one may make other calls, but must not end it."""


class Offer(NamedTuple):
    """A run that has done nothing since its restart may move to this version of the app."""

    version: str
    snapshots: dict[int, bytes]
    """Those of the objects that the restart carried, by number."""


class RunStart(NamedTuple):
    """All that an agent's run depends on, besides its journal."""

    session: str
    uid: str
    tenant: str
    agent: str
    """The path: `0` for the root, `0.4` for its call number 4. With `uid`, it seeds chance."""
    name: str
    args: bytes
    at: float
    first_index: int = 0
    """Where calls, chats and objects are numbered from. Above 0 after a restart."""
    loop_rules: int = LOOP_RULES
    """The rules that its session recorded."""
    args_rules: int = 0
    """The rules by which `args` were encoded, after a restart. 0 stands for `loop_rules`."""
    confirmed: bool = False
    """Its session was resumed after it had parked with `Unconfirmed`."""
    decided: tuple[tuple[int, bytes], ...] = ()
    """Its stored decisions, each with the number of its step. See `decisions`."""
    trial: Trial | None = None
    parks: tuple[tuple[float, float], ...] = ()
    """When its session was parked, from and until. Its timeouts do not count that time."""
    chats: tuple[GivenChat, ...] = ()
    offer: Offer | None = None

    def of_child(self, call: Call) -> RunStart:
        chats = tuple(GivenChat.of(each.key, each.state.transcript) for each in call.chats)
        return self._replace(
            agent=f"{self.agent}.{call.index}", name=call.name, args=call.args, at=call.at,
            first_index=0, chats=chats, offer=None,
        )  # fmt: skip


class RunEnded(NamedTuple):
    status: OutcomeStatus
    value: bytes
    next_index: int
    """Above every number that a call, chat or object of this run has."""
    upgrades: bool = False
    """It has taken its `Offer`, and has run none of the agent's code."""
    objects: tuple[int, ...] = ()
    """The numbers of its own objects that its restart carries."""
    chats: tuple[PassedChat, ...] = ()

    @property
    def size(self) -> int:
        return len(self.value) + sum(each.state.transcript.sizes[-1] for each in self.chats)


class Parked(Exception):
    """The run cannot go on: it strayed from its journal, or blocked. The message says how."""


class Blocking(Parked):
    """The agent held its thread for too long, and would again on each replay."""


class Unconfirmed(Parked):
    """The agent is about to make a call that its session's first release would have held back."""


class OutcomeChanged(Parked):
    """The replay has failed its `Trial`. A resume accepts what it does."""


class AgentFailed(Parked):
    """A bug has reached the first agent of a session that has waited."""

    def __init__(self, agent: str, failure: bytes) -> None:
        self.failure = json.decode(failure, type=Failure)
        super().__init__(
            f"the agent {agent} raised {self.failure.kind}: {self.failure.message[:1000]}. The "
            "session has kept its files and messages. Deploy a fix, or abandon the turn. To end a "
            "session on purpose, raise stoker.Fail"
        )


class MessagesDropped(Parked):
    """The agent has read a chat whose messages only its host holds. A replay brings them back."""


def strayed(agent: str, how: str) -> Parked:
    return Parked(
        f"the agent {agent} strayed from its journal: {how}. An agent must take time, chance and "
        "outside data from Stoker or from a tool, and changed code needs a new App version. "
        "Only the words of an `app.prompt` may change without one"
    )


def slow_replay(agent: str, seconds: float) -> str:
    return (
        f"The agent {agent} takes {seconds:.1f} s to replay, which each waking waits for. End each "
        "of its turns with stoker.restart, or make its long stretches of work in child agents."
    )


def handed_on(args: bytes) -> list[bytes]:
    """The unread messages beside the arguments of a restart."""
    fields = json.decode(args, type=dict[str, Raw])
    return [bytes(each) for each in json.decode(fields.get(UNREAD, b"[]"), type=list[Raw])]


class RunEnding(Protocol):
    restarting: bool
    """The agent has called `restart`, and may still have calls running."""
    bug: bytes
    """The `Failure` of a first agent, unless that was on purpose. Its host may park the session in
    place of the step that set this, and so before anything of the agent's is ended."""


class Awaited(NamedTuple):
    calls: Sequence[int] = ()
    """The open calls that an agent waits for. Empty if there is no telling."""
    sleeps: Sequence[int] = ()
    """Its alarms, if they also ring for a timer that is no timeout."""


class AgentRun(Protocol):
    """One agent on its own loop. The host drains `calls` and `cancels` after each method."""

    calls: list[Call]
    cancels: list[int]
    """Calls already handed over that the agent no longer wants. Each still gets one entry,
    which may be a result that was on its way."""
    interrupted: tuple[int, Sequence[int]] | None
    """The index of its latest cancellation or alarm, and the calls whose waits that cut short."""
    ended: RunEnded | None
    """Set once the agent has returned and all its calls have settled."""
    unread: int
    """The messages that it has been given and has not read. A restart hands them on."""
    decided: tuple[int, bytes] | None
    """The last step's number and decision, if the host must store one ahead of the step's calls."""
    forks: list[Fork] | None
    """A host that keeps its own copies of the run's chats sets this, and drains it."""

    @property
    def ending(self) -> RunEnding: ...

    def start(self, replaying: bool) -> None:
        """Run until it waits. Raises `Parked`."""

    def feed(self, entry: Entry, replaying: bool) -> None:
        """Deliver one committed entry, and run until it waits. Raises `Parked`."""

    def extend(self, start: RunStart) -> None:
        """Go on as a run of `start` would, which differs only in its trial and later decisions."""

    def unhandled(self) -> Sequence[Failure] | None:
        """The oldest failures that it has not handled. None if they are as when last asked."""

    def has_returned(self) -> bool:
        """Whether the agent's function has its whole result, though other calls may run on."""

    def awaited_calls(self) -> Awaited: ...

    def check_old_rules(self) -> None:
        """It has had its whole journal. Raises `Unconfirmed` if a child would now outlive the
        cancel that the session's first release would have passed on."""

    def is_plain(self) -> bool:
        """Whether every release that replays its journal so far is sure to have the same calls
        out. It is, unless a message went back or was read outside the agent's own task, a failure
        is unhandled, an async generator is unfinished, or the agent is ending. A return or a
        restart that leaves no task, timer or receive behind is plain too."""

    def close(self) -> None:
        """Abandon the run, with no further effects, and break its reference cycles."""


class Program(Protocol):
    """One version of an app, as a host sees it."""

    name: str
    version: str

    @property
    def code(self) -> str:
        """A digest that tells one deploy from another."""

    def agent_names(self) -> list[str]: ...

    def is_heavy(self, agent: str) -> bool:
        """Whether it is known to compute too much to share a thread with ordinary agents."""

    def check_args(self, agent: str, args: bytes) -> None:
        """Raises `NotFound` or `BadRequest`."""

    def check_message(self, run: AgentRun, index: int, value: bytes) -> None:
        """Raises `BadRequest` if the receive or question `index` could not take this value."""

    def judge(self, run: AgentRun, trial: Trial) -> None:
        """The run has had the entries of its trial. Raises `OutcomeChanged`."""

    def begin(self, start: RunStart) -> AgentRun:
        """Raises `Parked` if there is no such agent."""

    def versions(self) -> dict[str, Program]:
        """This version first, then the older ones that it keeps for live sessions."""
