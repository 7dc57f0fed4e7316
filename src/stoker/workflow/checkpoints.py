"""A checkpoint as an agent holds it, and the calls that make, use and drop one.

Making one and rewinding to one are calls of an object, which do nothing themselves. The host keeps
the files that the first leaves, and sends the second with them. See journal/checkpoints.md.
"""

from __future__ import annotations

from collections.abc import Container, Iterable
from dataclasses import dataclass
from typing import Any

import msgspec

from stoker.blobs.names import is_of_file
from stoker.errors import BadRequest
from stoker.protocol.attachments import names_in
from stoker.protocol.files import check_kept_name
from stoker.protocol.outcomes import Entry
from stoker.workflow.calls import Call, CallKind
from stoker.workflow.keeping import CHECKPOINT, LAST_SAVE, REWIND, TAKE_UP
from stoker.workflow.replay.futures import Future, Work, fingerprint
from stoker.workflow.replay.run import current


@dataclass(frozen=True, slots=True)
class Checkpoint:
    """The files that a session keeps under a name, until that is dropped or the session deleted."""

    session: str
    """The id of the session that keeps the files."""
    name: str
    sha256: str = ""
    """Set in that of a `File`. It is then found only while the name has those bytes."""

    def drop(self) -> Future[None]:
        """Give the files up, after the agent's earlier calls that may need them, and any forks and
        rewinds that are under way. To drop a checkpoint again does nothing."""
        pending = current("dropping a checkpoint").pending
        if not (type(self.session) is type(self.name) is type(self.sha256) is str):
            raise BadRequest("a checkpoint's session and name must be strings")
        turns = [pending.submit(_turn_after(it)) for it in _users(self, pending.open.values())]
        return pending.submit(_Drop(_call(msgspec.json.encode({"checkpoint": self})), turns, None))


def is_held_by(checkpoint: Checkpoint, manifest: str) -> bool:
    """Whether the manifest that its name now has is still what the value stands for."""
    return not checkpoint.sha256 or is_of_file(manifest, checkpoint.sha256)


def _users(checkpoint: Checkpoint, calls: Iterable[Work]) -> list[Work]:
    """Those that were given it, or an object that was, or a future of such a call. A worker does
    not keep a chat's messages, so every chat counts as holding every file."""
    users: dict[Work, None] = {}

    def uses(work: Work) -> bool:
        call = work.call
        given = [call.args, call.object.init_args if call.object else b""]
        has_a_chat = call.kind is CallKind.MODEL or bool(call.chats)
        for hole in work.holes:
            if (maker := hole._work) and (maker in users or (maker.local and uses(maker))):
                return True
            given.append(data := getattr(hole, "_data", b""))
            has_a_chat |= bool(getattr(data, "chat", None))
        # An object that is lent has its arguments in a string.
        is_given = any(checkpoint.name in names_in(it.replace(b'\\"', b'"')) for it in given)
        return is_given or (has_a_chat and bool(checkpoint.sha256))

    for work in calls:
        is_unsent_rewind = work.started < 0 and is_rewind(work.call)
        if is_unsent_rewind or (work.call.kind in _MAY_USE and uses(work)):
            users[work] = None
    return [*users]


def _turn_after(work: Work) -> Work:
    work.call_queue = work.call_queue or [work]
    return _Turn(_call(b""), [], work.call_queue)


def new_checkpoint(name: str | None) -> Checkpoint:
    """With no name, it gets one that is never used again."""
    run = current("making a checkpoint")
    name = f"{run.ids.getrandbits(96):024x}" if name is None else check_kept_name(name)
    return Checkpoint(run.origin.session, name)


def _checkpoint(self: object, checkpoint: Checkpoint) -> Checkpoint:
    return checkpoint


def _rewind(self: object, checkpoint: Checkpoint) -> None: ...


def _take_up(self: object, checkpoint: Checkpoint, first: Checkpoint | None) -> None: ...


def _last_save(self: object) -> None: ...


METHODS = {CHECKPOINT: _checkpoint, REWIND: _rewind, TAKE_UP: _take_up, LAST_SAVE: _last_save}
"""Every class with a directory is given these."""
_MAY_USE = CallKind.MODEL, CallKind.TOOL, CallKind.METHOD, CallKind.AGENT
_SETS_A_NAME, _TAKES_FILES = (f".{CHECKPOINT}", f".{TAKE_UP}"), (f".{REWIND}", f".{TAKE_UP}")


class _Arguments(msgspec.Struct):
    checkpoint: Checkpoint
    first: Checkpoint | None = None


def _arguments_of(call: Call) -> _Arguments:
    try:
        return msgspec.json.decode(call.args, type=_Arguments)
    except msgspec.DecodeError:
        return _Arguments(Checkpoint("", ""))


def checkpoint_in(call: Call) -> Checkpoint:
    """The one that a checkpoint, a rewind or a drop is about. It is blank if that is no such value,
    as when it came from a future of another type."""
    return _arguments_of(call).checkpoint


def source_of(call: Call, kept: Container[str]) -> Checkpoint | None:
    """Whose files a rewind takes, in a session that keeps these names. None if it takes up a name
    that is new, and has nothing to begin with."""
    given = _arguments_of(call)
    is_new = is_take_up(call) and given.checkpoint.name and given.checkpoint.name not in kept
    return given.first if is_new else given.checkpoint


def is_checkpoint(call: Call) -> bool:
    """Whether the call leaves its object's files under a name."""
    return call.object is not None and call.name.endswith(_SETS_A_NAME)


def is_rewind(call: Call) -> bool:
    """Whether the call gives its object a checkpoint's files."""
    return call.object is not None and call.name.endswith(_TAKES_FILES)


def is_take_up(call: Call) -> bool:
    """It is both of those, and the name then follows the object."""
    return call.name.endswith(f".{TAKE_UP}")


def object_name(call: Call, agent: str) -> str:
    """The `Holds.object` of the object that this agent's call is made on."""
    assert call.object is not None
    maker, number = call.lent or (agent, call.object.number)
    return f"{call.name.rpartition('.')[0]}@{maker}:{number}"


def why_absent(checkpoint: Checkpoint) -> str:
    if not checkpoint.name:
        return "that is not a stoker.Checkpoint"
    name, owner = checkpoint.name[:80], checkpoint.session[:80]
    how = "dropped or replaced" if checkpoint.sha256 else "dropped"
    return f"the checkpoint {name!r} of the session {owner!r} has been {how}, or was never made"


def why_not_droppable(checkpoint: Checkpoint, session: str) -> str:
    """Empty if the session with this id may drop it."""
    if not checkpoint.name:
        return why_absent(checkpoint)
    name, owner = checkpoint.name[:80], checkpoint.session[:80]
    if checkpoint.session != session:
        return f"the checkpoint {name!r} is of the session {owner!r}, which alone can drop it"
    return ""


def _call(args: bytes) -> Call:
    return Call(-1, CallKind.DROP, CallKind.DROP.value, args, 0, 0.0)


class _Turn(Work):
    """Ends when the calls before it in its queue have settled, whatever their outcomes. Only a
    cancelled call of a model is not waited for."""

    __slots__ = ()
    local = True

    def prepare(self, values: list[bytes]) -> tuple[None, bytes]:
        return None, b"null"


class _Drop(Work):
    __slots__ = ()

    def prepare(self, values: list[bytes]) -> None:
        # A fingerprint has room for only the first eight kinds.
        self.call.fingerprint = fingerprint(CallKind.METHOD, self.call.name, self.call.args)

    def accept(self, entry: Entry) -> tuple[Any, bytes]:
        return None, b"null"
