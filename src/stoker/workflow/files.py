"""One file by reference: the value, and what a running tool may do with one."""

from contextvars import ContextVar
from dataclasses import dataclass, field
from hashlib import sha256
from typing import Any

import msgspec
from xxhash import xxh3_128_hexdigest

from stoker.errors import BadRequest, NotFound, StokerError, TooLarge
from stoker.limits import CALL_FILES_BYTES_MAX, CALL_FILES_MAX
from stoker.protocol.attachments import Attachment, check_unchanged
from stoker.protocol.outcomes import NewFile
from stoker.protocol.sharding import id_in
from stoker.workflow.checkpoints import Checkpoint
from stoker.workflow.replay.futures import Future
from stoker.workflow.tooling import step

PATH_BYTES_MAX = 255
_URL_PARTS = {"image": "image_url", "video": "video_url", "audio": "audio_url"}


@dataclass(slots=True)
class CallFiles:
    """The files of one attempt of a tool or a method."""

    given: dict[str, bytes] | None
    """The bytes of those among its arguments, by name."""
    saved: list[NewFile] = field(default_factory=list)
    is_over: bool = False

    def end(self) -> None:
        """An object's context, or a task that the call has left, may hold this for long."""
        self.given, self.saved, self.is_over = None, [], True


CALL_FILES: ContextVar[CallFiles | None] = ContextVar("stoker.files", default=None)


def _of_the_call(what: str) -> CallFiles:
    if (files := CALL_FILES.get()) is None or files.is_over:
        raise StokerError(f"{what} works only inside a running tool or method")
    return files


@dataclass(frozen=True, slots=True)
class File:
    """A file that a session keeps. The value holds none of its bytes, so no replay reads them.
    Give it to a chat as a part, or to a tool as an argument."""

    session: str
    name: str
    """The name under which that session keeps it, as a checkpoint that holds only this file."""
    path: str
    """Its path in that checkpoint."""
    size: int
    media_type: str
    sha256: str
    """The digest of its bytes, in lower-case hex. No model or tool is given any others."""

    @classmethod
    def save(cls, data: bytes | str, media_type: str | None = None, path: str = "file") -> "File":
        """Inside a tool or a method: have the session keep these bytes, or this text. They commit
        with the call's result, and are not kept if it fails."""
        files, attempt = _of_the_call("File.save"), step()
        default = "text/plain" if isinstance(data, str) else "application/octet-stream"
        data = data.encode() if isinstance(data, str) else bytes(memoryview(data))
        if path in ("", ".", "..") or {"/", "\0"} & {*path} or len(path.encode()) > PATH_BYTES_MAX:
            raise BadRequest(f"a file's `path` has 1 to {PATH_BYTES_MAX} bytes, and no folder")
        size = len(data) + sum(len(each.data) for each in files.saved)
        if size > CALL_FILES_BYTES_MAX or len(files.saved) >= CALL_FILES_MAX:
            raise TooLarge(
                f"a call may save {CALL_FILES_MAX} files of {CALL_FILES_BYTES_MAX:,} bytes in all. "
                "Keep larger ones in a workspace, and make a checkpoint of that"
            )
        digest = sha256(data).hexdigest()  # In the name too, so that no save moves another's.
        seed = f"{attempt.key} {len(files.saved)} {digest}"
        name = "file-" + xxh3_128_hexdigest(seed.encode())[:24]
        files.saved.append(NewFile(name, path, data, digest))
        return cls(id_in(attempt.session), name, path, len(data), media_type or default, digest)

    def read(self) -> bytes:
        """Inside a tool or a method that has the file among its arguments: its bytes."""
        files = _of_the_call("File.read")
        known = (files.given or {}) | {each.name: each.data for each in files.saved}
        if self.session != id_in(step().session):
            raise NotFound(why_foreign(self.name, self.session))
        if self.name not in known:
            raise NotFound(
                f"the file {self.name[:80]!r} has been dropped, is not among this call's "
                f"arguments, or takes them past {CALL_FILES_BYTES_MAX:,} bytes. To work on a large "
                "file, fork its `checkpoint`"
            )
        return check_unchanged(self.name, self.sha256, known[self.name])

    @property
    def checkpoint(self) -> Checkpoint:
        """To fork this gives a workspace that holds only this file."""
        return Checkpoint(self.session, self.name, self.sha256)

    def drop(self) -> Future[None]:
        """Inside an agent: free the file, after the earlier calls that may need it. A chat that
        still holds it can make no more calls."""
        return self.checkpoint.drop()

    def part(self) -> dict[str, Any]:
        """The file as one part of a message's `content`, to put beside text or other files."""
        attachment = Attachment(self.name, self.session, self.media_type, self.sha256)
        held = msgspec.to_builtins(attachment)
        if attachment.is_text:
            return {"type": "text", "text": held}
        if kind := _URL_PARTS.get(self.media_type.partition("/")[0].lower()):
            return {"type": kind, kind: {"url": held}}
        return {"type": "file", "file": {"filename": self.path, "file_data": held}}

    def _content(self) -> bytes:
        """The `content` of a message that holds only this. Not every server takes text in parts."""
        part = self.part()
        return msgspec.json.encode(part.get("text") or [part])


def why_foreign(name: str, session: str) -> str:
    return (
        f"the file {name[:80]!r} is of the session {session[:80]!r}. Fork its `checkpoint`, or "
        "have a client keep that under a name of this session"
    )
