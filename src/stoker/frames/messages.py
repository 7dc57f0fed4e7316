"""What is asked of one member's frame server, and what it answers. Any request can be repeated.

No answer says that a frame is absent. It only says which frames the member has.
"""

from collections.abc import Callable
from typing import Protocol

from msgspec import Struct

from stoker.errors import Unavailable
from stoker.frames.codec import Birth, ShardPiece
from stoker.frames.runs import Runs

PIN_S = 60.0
"""How long a pin lasts."""


class _Request(Struct, tag=True, array_like=True, gc=False):
    pass


class AppendFrame(_Request):
    """It is answered once the frame is synced."""

    frame: bytes


class ReadPieces(_Request):
    """Some shards' pieces, from as many of these frames as the member has and one answer holds."""

    log: str
    runs: Runs
    shards: dict[int, int]
    """Each with the first frame that its pieces are wanted from."""


class CopyFrames(_Request):
    """The same for whole frames, newest first."""

    log: str
    runs: Runs


class ListFrames(_Request):
    pass


class PinFrames(_Request):
    """Drop nothing for `PIN_S`."""


class DescribeFrames(_Request):
    pass


FrameRequest = AppendFrame | ReadPieces | CopyFrames | ListFrames | PinFrames | DescribeFrames


class HeldFrames(Struct, array_like=True):
    birth: Birth
    runs: Runs


class JournalState(Struct, frozen=True):
    """What a frame server says of itself. Its counts are since its start."""

    used_bytes: int
    has_room: bool
    copied: int
    lacking: int
    """Frames that it saw on another member in its last round, and has yet to copy."""
    awaited: list[str]
    """Members that it has not copied from, while they could hold all that its disk has lost."""
    appended: int
    syncs: int
    sync_s: float
    """The time that those writes and syncs took."""
    entries_behind: int
    """How many its own etcd has yet to apply, of those that another member has."""
    is_lagging: bool


class FrameAnswer(Struct, omit_defaults=True):
    error: str = ""
    runs: Runs = []
    """The frames that a read has covered, including those with no piece that was asked for."""
    pieces: list[tuple[int, ShardPiece]] = []
    """Each with the number of its frame."""
    frames: list[bytes] = []
    logs: dict[str, HeldFrames] = {}
    state: JournalState | None = None
    gap_s: float = 0.0
    """Its etcd is falling behind the tips, and asks each host to leave this long between two."""


Reply = Callable[[FrameAnswer], None]


class FramesUnavailable(Unavailable):
    """Too few members answered. An append may have reached some of them, or may yet."""


class FrameServerLink(Protocol):
    """The way to one server."""

    @property
    def name(self) -> str: ...

    def send(self, request: FrameRequest, reply: Reply) -> None:
        """A failure is an answer with an `error`. The caller sets its own limit on the wait."""
