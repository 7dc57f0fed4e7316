"""Blobs in one folder, for `stoker dev`."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import TypeVar

from stoker.blobs.files import DiskFiles
from stoker.blobs.interface import (
    BlobMissing,
    BlobsFull,
    BlobSpace,
    BlobsUnavailable,
    Check,
    MemberState,
    Names,
    Spans,
)
from stoker.blobs.store import NO_ROOM, Store

T = TypeVar("T")

_RESERVE_BYTES = 1 << 30


class FolderBlobs:
    """One process uses the folder at a time, so no backup runs beside a deletion."""

    def __init__(self, path: Path, member: str) -> None:
        self._member = member
        self._path = path
        self._store = Store(DiskFiles(path), _RESERVE_BYTES)

    async def put(self, blobs: Mapping[str, bytes], use_reserve: bool = False) -> None:
        await self._run(lambda: self._store.write(blobs, use_reserve))

    async def link(self, names: Sequence[str]) -> None:
        self._store.forget_checks()
        for name in await self._run(lambda: self._store.link(names)):
            await self.put({name: (await self.get([name]))[0]})

    async def get(self, names: Sequence[str]) -> list[bytes]:
        found = await self._run(lambda: self._store.read(names))
        try:
            return [found[name] for name in names]
        except KeyError as error:
            if cause := self._store.read_errors.get(name := error.args[0]):
                raise BlobsUnavailable(f"cannot read {self._path / name}: {cause}") from None
            raise BlobMissing(f"{self._path} has no whole copy of the blob {error}") from None

    async def peek(self, name: str, spans: Spans) -> Sequence[bytes]:
        return await self._run(lambda: self._store.peek(name, spans))

    async def list(self, prefixes: Sequence[str]) -> Names:
        return await self._run(lambda: sorted(self._store.starting_with(prefixes)))

    async def delete(self, names: Sequence[str], check: Check | None = None) -> None:
        assert check is None, "a folder serves a whole cluster, which no shard leaves"

        def erase() -> None:
            self._store.delete(names, 0.0)
            self._store.erase(0.0)
            self._store.forget_erased(0.0)

        await self._run(erase)

    async def pin(self) -> None:
        pass

    async def space(self) -> BlobSpace:
        return await self._run(self._store.space)

    async def members(self) -> dict[str, MemberState | None]:
        store, space = self._store, await self.space()
        return {self._member: MemberState("", len(store), *space, 1, 0, [], 0, store.damage_found)}

    async def _run(self, work: Callable[[], T]) -> T:
        try:
            return await asyncio.to_thread(work)
        except OSError as error:
            kind = BlobsFull if error.errno in NO_ROOM else BlobsUnavailable
            raise kind(f"cannot use {self._path}: {error.strerror}") from None
