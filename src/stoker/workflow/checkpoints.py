"""A checkpoint as an agent holds it, and the calls that make, use and drop one.

Making one and rewinding to one are calls of an object, which do nothing themselves. The host keeps
the files that the first leaves, and sends the second with them. See journal/checkpoints.md.
"""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

import msgspec

from stoker.errors import BadRequest
from stoker.protocol.outcomes import Entry
from stoker.workflow.calls import Call, CallKind
from stoker.workflow.keeping import CHECKPOINT, REWIND
from stoker.workflow.replay.futures import Future, Work, fingerprint
from stoker.workflow.replay.run import current


@dataclass(frozen=True, slots=True)
class Checkpoint:
    """The files that a directory had at one moment. They never change, and they last until this
    is dropped or its session is deleted."""

    session: str
    """The id of the session that keeps the files."""
    name: str

    def drop(self) -> Future[None]:
        """Give the files up, once the forks and rewinds that are under way have ended. Those keep
        what they have taken. To drop a checkpoint again does nothing."""
        pending = current("dropping a checkpoint").pending
        if not (type(self.session) is type(self.name) is str):
            raise BadRequest("a checkpoint's session and name must be strings")
        # The host has yet to hear of a rewind that waits behind another call.
        unsent = [it for it in pending.open.values() if it.started < 0 and is_rewind(it.call)]
        turns = [pending.submit(_Turn(_call(b""), [], it.call_queue)) for it in unsent]
        return pending.submit(_Drop(_call(msgspec.json.encode({"checkpoint": self})), turns, None))


def new_checkpoint() -> Checkpoint:
    run = current("making a checkpoint")
    return Checkpoint(run.origin.session, f"{run.ids.getrandbits(96):024x}")


def _checkpoint(self: object, checkpoint: Checkpoint) -> Checkpoint:
    return checkpoint


def _rewind(self: object, checkpoint: Checkpoint) -> None: ...


METHODS = {CHECKPOINT: _checkpoint, REWIND: _rewind}
"""Every class with a directory is given these."""


class _Arguments(msgspec.Struct):
    checkpoint: Checkpoint


def checkpoint_in(call: Call) -> Checkpoint:
    """The one that a checkpoint, a rewind or a drop is about. It is blank if that is no such value,
    as when it came from a future of another type."""
    try:
        return msgspec.json.decode(call.args, type=_Arguments).checkpoint
    except msgspec.DecodeError:
        return Checkpoint("", "")


def is_checkpoint(call: Call) -> bool:
    return call.object is not None and call.name.endswith(f".{CHECKPOINT}")


def is_rewind(call: Call) -> bool:
    return call.object is not None and call.name.endswith(f".{REWIND}")


def why_unusable(checkpoint: Checkpoint, session: str, is_kept: bool) -> str:
    """Empty if the session with this id may use it."""
    if not checkpoint.name:
        return "that is not a stoker.Checkpoint"
    name, owner = checkpoint.name[:80], checkpoint.session[:80]
    if checkpoint.session != session:
        return f"the checkpoint {name!r} is of the session {owner!r}, which alone can use it"
    return "" if is_kept else f"the checkpoint {name!r} has been dropped, or was never made"


def _call(args: bytes) -> Call:
    return Call(-1, CallKind.DROP, CallKind.DROP.value, args, 0, 0.0)


class _Turn(Work):
    """Ends when the calls before it on its object have settled, whatever their outcomes."""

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
