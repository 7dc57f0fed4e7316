"""Gives a session links of its own to the files that another keeps, in this cell or any other.

The other session's owner checks the tenant, and says which blobs hold the files. It promises
nothing, so they may be freed at any moment. Links are then either durable or refused, and after a
refusal the owner is asked again. See journal/shared-checkpoints.md.
"""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Mapping
from contextlib import AbstractAsyncContextManager
from itertools import count
from weakref import WeakValueDictionary

from stoker.blobs.interface import BlobMissing, Names
from stoker.blobs.names import body_of, parse_layer
from stoker.blobs.sharing import link_or_put
from stoker.context import NodeContext
from stoker.errors import BadRequest, NotFound, StokerError, TooLarge
from stoker.host.core import checkpoints, effects, events
from stoker.host.core.pins import awaits_pin
from stoker.host.core.state import FutureState, SessionState
from stoker.host.runtime import Runtime
from stoker.host.shards.manager import ShardManager
from stoker.host.storage.blobs import ShardBlobs
from stoker.host.storage.files import files_in
from stoker.host.storage.records import Kept
from stoker.ledger.interface import Ledger
from stoker.protocol import requests as rq
from stoker.protocol.files import FilesFound
from stoker.workflow.checkpoints import Checkpoint, is_held_by, why_absent

RETRY_S, RETRY_MAX_S, WARN_AFTER_TRIES = 0.05, 5.0, 7
NAME_CHARS_MAX = 1000


class Borrower:
    def __init__(
        self,
        ctx: NodeContext,
        runtime: Runtime,
        managers: Mapping[int, ShardManager],
        ask: Callable[[rq.Request], Awaitable[rq.Reply]],
        open_ledger: Callable[[int], AbstractAsyncContextManager[Ledger]],
        spawn: Callable[[Coroutine[None, None, None]], object],
    ) -> None:
        self._ctx, self._rt, self._managers = ctx, runtime, managers
        self._ask, self._open_ledger, self._spawn = ask, open_ledger, spawn
        self._copying: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        """By manifest. Of many sessions that want one template, only the first fetches it."""
        runtime.borrow = self._on_borrow

    async def link(self, blobs: ShardBlobs, session: SessionState, source: Checkpoint) -> Kept:
        """The caller must propose a record that has the result's blobs, or free them. Raises
        `NotFound`, and any other `StokerError` if it should be tried again."""
        found = await self._locate(session, source)
        names = [blobs.name_link(session.uid, body) for body in found.bodies]
        try:
            await self._make_links(names, found)
        except BaseException:
            blobs.free(names)
            raise
        self._ctx.counters["checkpoints_linked"] += 1
        layers = dict.fromkeys(parse_layer(body).number for body in found.bodies)
        return Kept("", found.manifest, (*layers,), tuple(it.partition("/")[2] for it in names))

    async def _locate(self, session: SessionState, source: Checkpoint) -> FilesFound:
        try:
            if max(len(source.session), len(source.name)) <= NAME_CHARS_MAX:
                found = await self._ask(rq.LocateFiles(source.session, session.tenant, source.name))
                assert isinstance(found, FilesFound)
                if is_held_by(source, found.manifest):
                    return found
        except (NotFound, BadRequest):
            pass
        raise NotFound(why_absent(source))

    async def _make_links(self, names: Names, found: FilesFound) -> None:
        store = self._ctx.ledger.blobs
        if found.cell == self._ctx.node.cell:
            return await store.link(names)
        try:
            return await store.link(names)
        except BlobMissing:
            pass

        async def fetch(some: Names) -> dict[str, bytes]:
            self._ctx.counters["blobs_fetched_from_other_cells"] += len(some)
            there = [f"{found.shard}/{body_of(name)}" for name in some]
            return dict(zip(some, await other.blobs.get(there), strict=True))

        async with self._copying.setdefault(found.manifest, asyncio.Lock()):
            try:
                await store.link(names)
            except BlobMissing:
                async with self._open_ledger(found.cell) as other:
                    await link_or_put(store, names, fetch, set())

    def _on_borrow(self, effect: effects.Borrow) -> None:
        self._spawn(self._borrow(effect.future, effect.checkpoint))

    async def _borrow(self, future: FutureState, source: Checkpoint) -> None:
        rq.CREDENTIAL.set(None)  # This task may have begun in some client's request.
        session, rt = future.owner.session, self._rt
        topic = f"fork {future.owner.key('.', future.call.index)}"
        try:
            for tries in count():
                if not awaits_pin(future):
                    return
                try:
                    return await self._try_to_pin(future, source)
                except (NotFound, TooLarge) as error:
                    if awaits_pin(future):
                        kind = type(error).__name__
                        rt.handle(events.Borrowed(session, future, None, kind, str(error)))
                    return
                except StokerError as error:
                    if tries >= WARN_AFTER_TRIES:
                        rt.warnings[topic] = (
                            f"A fork in session {session.id} waits for the files of session "
                            f"{source.session}: {error}."
                        )
                gap_s = min(RETRY_S * 2 ** min(tries, 10), RETRY_MAX_S)
                await asyncio.sleep(gap_s * rt.rng.uniform(0.5, 1))
        finally:
            rt.warnings.pop(topic, None)

    async def _try_to_pin(self, future: FutureState, source: Checkpoint) -> None:
        session = future.owner.session
        if (manager := self._managers.get(session.shard.number)) is None:
            raise StokerError("its shard is leaving this host")
        files = await self.link(manager.blobs, session, source)
        why = checkpoints.why_no_room_for(session, files)
        if awaits_pin(future) and not why:
            return self._rt.handle(events.Borrowed(session, future, files))
        manager.blobs.free(files_in(session.shard.number, [files]))
        if why:
            raise TooLarge(why)
