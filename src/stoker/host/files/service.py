"""Clients' requests about the files of the sessions that this host owns.

A read runs no agent and writes nothing. For a session that is not in memory it needs only the row.
A change is one `Kept` record, whose blobs are durable first. See journal/files-from-outside.md.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from hashlib import sha256
from typing import Any, Protocol

from msgspec.structs import replace

from stoker.blobs.interface import BlobMissing
from stoker.blobs.names import body_of
from stoker.context import NodeContext
from stoker.errors import BadRequest, Conflict, NotFound, TooLarge, Unavailable
from stoker.host.core import checkpoints, events
from stoker.host.core.state import SessionState
from stoker.host.files.borrowing import Borrower
from stoker.host.runtime import Runtime
from stoker.host.serving import naming
from stoker.host.shards.manager import ShardManager
from stoker.host.shards.shard import Shard
from stoker.host.storage.files import Named, files_in, named_in, named_in_row
from stoker.host.storage.history import request_digest
from stoker.host.storage.records import Kept, Row
from stoker.limits import UPLOAD_BYTES_MAX
from stoker.protocol import requests as rq
from stoker.protocol.files import (
    READ_PART_BYTES,
    UPLOAD_PART_BYTES,
    FilesFound,
    FilesReply,
    KeptName,
    KeptNames,
    check_kept_name,
)
from stoker.workflow.checkpoints import Checkpoint, why_absent
from stoker.workspace.layers import PIECE_BYTES
from stoker.workspace.reading import StoredFiles, stored_path
from stoker.workspace.uploading import pack_part

UPLOADS_MAX = 1000

Read = rq.ListFiles | rq.ReadFile | rq.LocateFiles


class LookUp(Protocol):
    async def __call__(
        self, manager: ShardManager, request: rq.SessionRequest, load: bool
    ) -> SessionState | Row: ...


Barrier = Callable[[Shard, str], Awaitable[None]]


class FileService:
    """`look_up` finds the tenant's session, and `barrier` proves that this host still owns it."""

    def __init__(self, ctx: NodeContext, runtime: Runtime, borrower: Borrower) -> None:
        self.stored = StoredFiles(ctx.ledger.blobs)
        self._ctx, self._rt, self._borrower = ctx, runtime, borrower
        self._digests: dict[str, Any] = {}
        """The running SHA-256 of each upload that may have more parts, by its last manifest."""

    async def serve(
        self, manager: ShardManager, request: rq.OfFiles, look_up: LookUp, barrier: Barrier
    ) -> FilesReply:
        shard = manager.shard

        async def names() -> Named:
            found = await look_up(manager, request, load=False)
            if naming.key_of(shard, request) in shard.unreadable:  # Its row may be out of date.
                found = await look_up(manager, request, load=True)
            return named_in_row(found) if isinstance(found, Row) else named_in(found.history)

        reply: FilesReply
        if isinstance(request, Read):
            reply = await self._read(shard.number, request, names)
        elif isinstance(request, rq.ListKept):
            reply = _listing(await names())
        else:
            session = await look_up(manager, request, load=True)
            assert isinstance(session, SessionState)
            return await self._change(
                manager, session, request, partial(barrier, shard, session.id)
            )
        await barrier(shard, naming.key_of(shard, request))
        return reply

    async def _read(
        self, shard: int, request: Read, names: Callable[[], Awaitable[Named]]
    ) -> FilesReply:
        """If the name moves meanwhile, its old layers may be freed, and the new ones are read."""
        tried, missing = "", None
        while (found := (await names()).get(request.name)) is not None:
            if (root := found[0]) == tried:
                raise Unavailable(f"the files of {request.name!r} cannot be read: {missing}")
            try:
                return await self._read_from(shard, root, request)
            except BlobMissing as error:
                tried, missing = root, str(error)
        raise NotFound(why_absent(Checkpoint(request.session, request.name or " ")))

    async def _read_from(self, shard: int, root: str, request: Read) -> FilesReply:
        if isinstance(request, rq.ListFiles):
            return await self.stored.page(shard, root, request.path, request.deep, request.after)
        if isinstance(request, rq.LocateFiles):
            stack = await self.stored.stack(shard, root)
            bodies = [name for layer in stack for name in (*layer.manifest.packs, layer.name)]
            return FilesFound(self._ctx.node.cell, shard, root, bodies)
        length = min(request.length, READ_PART_BYTES)
        part = await self.stored.read(shard, root, request.path, request.offset, length)
        if request.version not in ("", part.version):
            raise Conflict(f"{request.path[:200]!r} has changed since its first part was read")
        return part

    async def _change(
        self,
        manager: ShardManager,
        session: SessionState,
        request: rq.FilesChange,
        barrier: Callable[[], Awaitable[None]],
    ) -> KeptNames:
        name, digest = check_kept_name(request.name), request_digest(request.request_id)
        if digest not in session.history.file_requests:
            kept = Kept(name)
            if not isinstance(request, rq.DropFiles):
                self._require_room(session, name)
                kept = await self._store(manager, session, request)
            kept = replace(kept, name=name, at=self._rt.wall(), request=digest)
            try:
                self._require_changeable(manager, session, kept)
            except BaseException:
                manager.blobs.free(files_in(manager.shard.number, [kept]))
                raise
            self._rt.handle(events.KeepRequested(session, kept))
        await barrier()
        if digest not in session.history.file_requests:
            raise Conflict(f"{name!r} was moved or dropped during the upload")
        kept = session.history.kept.get(name, Kept(""))
        return KeptNames([KeptName(name, kept.at)] if kept.name else [])

    def _require_room(self, session: SessionState, name: str) -> None:
        if why := checkpoints.why_too_many_names(session, name):
            raise TooLarge(why)
        if reason := self._rt.state.paused.get(session.tenant):
            raise Unavailable(reason)

    def _require_changeable(self, manager: ShardManager, session: SessionState, kept: Kept) -> None:
        self._ctx.tenants.verify(rq.CREDENTIAL.get())
        if manager.shard.sessions.get(session.id) is not session:
            raise Unavailable(f"session {session.name!r} has left this host's memory")
        if manager.may_be_deleting(session):
            raise NotFound(f"session {session.name!r} is being deleted")
        if kept.manifest and (why := checkpoints.why_no_room_for(session, kept)):
            raise TooLarge(why)

    async def _store(
        self, manager: ShardManager, session: SessionState, request: rq.WriteFile | rq.KeepFiles
    ) -> Kept:
        if isinstance(request, rq.KeepFiles):
            owner = request.source or request.session
            source = Checkpoint(owner, request.source_name, request.sha256)
            return await self._borrower.link(manager.blobs, session, source)
        if len(request.data) > UPLOAD_PART_BYTES or request.offset % UPLOAD_PART_BYTES:
            raise BadRequest(f"each part of an upload but the last has {UPLOAD_PART_BYTES} bytes")
        if request.offset + len(request.data) > UPLOAD_BYTES_MAX:
            raise TooLarge(f"an uploaded file may have {UPLOAD_BYTES_MAX:,} bytes")
        old = session.history.kept.get(request.name, Kept("")) if request.offset else Kept("")
        below = await self.stored.stack(manager.shard.number, old.manifest) if old.name else []
        layer, named = self._rt.rng.getrandbits(64), list[str]()

        def name(blob: bytes, ending: str) -> str:
            named.append(manager.blobs.name_in_layer(session.uid, layer, blob, ending))
            return named[-1]

        path, at = stored_path(request.path), self._rt.wall()
        digest = await self._digest_so_far(manager.shard.number, old.manifest, request)
        for start in range(0, len(request.data), PIECE_BYTES):
            digest.update(memoryview(request.data)[start : start + PIECE_BYTES])
            await asyncio.sleep(0)
        try:
            blobs = await pack_part(
                below, path, request.offset, request.data, at, name, digest.hexdigest()
            )
            await self._ctx.ledger.blobs.put(blobs)
        except BaseException:
            manager.blobs.free(named)
            raise
        added = tuple(map(body_of, blobs))
        if len(request.data) == UPLOAD_PART_BYTES:
            self._digests[added[-1]] = digest
            if len(self._digests) > UPLOADS_MAX:
                del self._digests[next(iter(self._digests))]
        return Kept("", added[-1], (*old.layers, layer), added, base=old.manifest)

    async def _digest_so_far(self, shard: int, manifest: str, request: rq.WriteFile) -> Any:
        """The earlier parts are read again only if another host took them."""
        if (digest := self._digests.pop(manifest, None)) is None:
            digest = sha256()
            with suppress(NotFound, BadRequest):  # The part is then refused.
                for at in range(0, request.offset if manifest else 0, PIECE_BYTES):
                    part = await self.stored.read(shard, manifest, request.path, at, PIECE_BYTES)
                    digest.update(part.data)
                    await asyncio.sleep(0)
        return digest


def _listing(named: Named) -> KeptNames:
    return KeptNames([KeptName(name, at) for name, (_, at) in sorted(named.items())])
