"""A session's files, from outside. Nothing here wakes a session, or adds to its journal."""

from __future__ import annotations

import asyncio
import io
import os
import shutil
import tempfile
from collections.abc import AsyncGenerator, Iterator, Sequence
from contextlib import contextmanager, suppress
from hashlib import sha256
from pathlib import Path
from typing import BinaryIO, Protocol, TypeVar

from stoker.api.bodies import Body
from stoker.errors import BadRequest, Conflict, StokerError, TooLarge
from stoker.limits import UPLOAD_BYTES_MAX
from stoker.protocol import requests
from stoker.protocol.attachments import guess_media_type
from stoker.protocol.files import (
    READ_PART_BYTES,
    UPLOAD_PART_BYTES,
    FilePart,
    KeptName,
    KeptNames,
    PathInfo,
    PathPage,
    check_kept_name,
)
from stoker.system.durable import durable_file
from stoker.workflow.checkpoints import Checkpoint
from stoker.workflow.files import File

B = TypeVar("B", bound=Body)

READ_TRIES = 3
"""A file that a live workspace rewrites during a read is read again from its start."""
CLEAN_UP_S = 5.0
"""How long an upload that has failed tries to drop its parts."""


class Handle(Protocol):
    """What this module needs of an `AsyncSession`."""

    id: str
    tenant: str | None

    @property
    def _name(self) -> str: ...

    async def _ask(self, request: requests.OfSession, kind: type[B]) -> B: ...

    async def _change_files(self, request: requests.FilesChange) -> None: ...


class AsyncFiles:
    """The files that a session keeps under one name."""

    def __init__(self, session: Handle, name: str) -> None:
        if not (isinstance(name, str) and name.strip(".")):
            raise BadRequest(f"{name!r} is not the name of a session's files")
        self._session, self.name = session, name
        self._named = session.id, session.tenant, name

    def __repr__(self) -> str:
        return f"<files {self.name} of session {self._session.id}>"

    async def list(self, path: str = "", *, deep: bool = False) -> Sequence[PathInfo]:
        """What a folder holds, and with `deep` what its folders hold too."""
        found, after = list[PathInfo](), ""
        while True:
            page = await self._session._ask(
                requests.ListFiles(*self._named, path, deep, after), PathPage
            )
            found += page.paths
            if not (after := page.next):
                return found

    async def read(self, path: str) -> bytes:
        """One file, as it was at one moment."""
        await self._copy(path, data := io.BytesIO())
        return data.getvalue()

    async def download(self, path: str, to: str | os.PathLike[str]) -> None:
        """As `read`, into a local file or pipe, which is changed only once all of it has come."""
        with _saved_to(Path(to)) as file:
            await self._copy(path, file)

    async def drop(self) -> None:
        """Give the name up. Forks keep their files, and to drop it again does nothing."""
        await self._session._change_files(requests.DropFiles(*self._named))

    async def _copy(self, path: str, file: BinaryIO) -> None:
        for tries_left in reversed(range(READ_TRIES)):
            try:
                async for data in self._parts(path):
                    file.write(data)
                return
            except Conflict:
                if not tries_left:
                    raise
            file.seek(0)
            file.truncate()

    async def _parts(self, path: str) -> AsyncGenerator[bytes]:
        offset, version, size = 0, "", 1
        while offset < size:
            read = requests.ReadFile(*self._named, path, offset, READ_PART_BYTES, version)
            part = await self._session._ask(read, FilePart)
            offset, version, size = offset + len(part.data), part.version, part.size
            yield part.data


async def kept_names(session: Handle) -> Sequence[KeptName]:
    return (await session._ask(requests.ListKept(session.id, session.tenant), KeptNames)).names


async def keep(session: Handle, name: str, source: Checkpoint) -> Checkpoint:
    named = session.id, session.tenant, check_kept_name(name)
    change = requests.KeepFiles(*named, source.session, source.name, sha256=source.sha256)
    await session._change_files(change)
    return Checkpoint(session._name, name)


async def upload(
    session: Handle,
    source: bytes | str | os.PathLike[str],
    path: str,
    name: str | None,
    media_type: str,
    draft: str,
) -> File:
    """A file of several parts has the new name `draft`, and gets the caller's only once whole."""
    path = path or ("file" if isinstance(source, bytes) else Path(source).name)
    name = draft if name is None else check_kept_name(name)
    with _opened(source) as file:
        if len(data := file.read(UPLOAD_PART_BYTES)) < UPLOAD_PART_BYTES:
            draft = name
        try:
            size, digest = await _write_parts(session, draft, path, data, file)
            if draft != name:
                await keep(session, name, Checkpoint(session._name, draft))
        except (StokerError, OSError, asyncio.CancelledError):
            if len(data) == UPLOAD_PART_BYTES:
                with suppress(StokerError, TimeoutError):
                    await asyncio.wait_for(AsyncFiles(session, draft).drop(), CLEAN_UP_S)
            raise
    if draft != name:
        await AsyncFiles(session, draft).drop()
    media_type = media_type or guess_media_type(path, data)
    return File(session._name, name, path, size, media_type, digest)


def _opened(source: bytes | str | os.PathLike[str]) -> BinaryIO:
    if (len(source) if isinstance(source, bytes) else os.path.getsize(source)) > UPLOAD_BYTES_MAX:
        raise TooLarge(f"an uploaded file may have {UPLOAD_BYTES_MAX:,} bytes")
    return io.BytesIO(source) if isinstance(source, bytes) else open(source, "rb")


async def _write_parts(
    session: Handle, name: str, path: str, data: bytes, rest: BinaryIO
) -> tuple[int, str]:
    """Returns the size and the digest of what it has sent."""
    offset, digest = 0, sha256()
    while data or not offset:
        await session._change_files(
            requests.WriteFile(session.id, session.tenant, name, path, offset, data)
        )
        offset += len(data)
        digest.update(data)
        if len(data) < UPLOAD_PART_BYTES:
            break
        data = rest.read(UPLOAD_PART_BYTES)
    return offset, digest.hexdigest()


@contextmanager
def _saved_to(path: Path) -> Iterator[BinaryIO]:
    if path.exists() and not path.is_file():
        with tempfile.TemporaryFile() as spool:
            yield spool
            spool.seek(0)
            with path.open("wb") as stream:
                shutil.copyfileobj(spool, stream)
    else:
        path = Path(os.path.realpath(path))
        with durable_file(path, path.with_name(f".stoker-{os.urandom(6).hex()}")) as file:
            yield file
