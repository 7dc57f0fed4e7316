"""A backup holds every log as keys, so it restores to any ledger and knows nothing of frames."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from functools import partial

from stoker.frames.messages import PIN_S, FramesUnavailable
from stoker.host.storage.merging import set_apart, whole_logs
from stoker.ledger.frame_keys import Sources, any_log_exists, sources_in, tips_in
from stoker.ledger.interface import Items, Ledger
from stoker.ledger.retry import with_retries

_SHARDS_AT_ONCE = 64


async def with_logs_as_keys(ledger: Ledger, snapshot: AsyncIterator[Items]) -> AsyncIterator[Items]:
    """The pages of a snapshot that has not begun. Raises `FramesMissing`.

    The keys about frames sort before those of the log. The logs that they complete come last.
    """
    sources, tips, keys = dict[int, Sources](), dict[str, int](), dict[int, Items]()
    async with _pinned(ledger):
        async for items in snapshot:
            sources |= sources_in(items)
            tips |= tips_in(items)
            rest, logs = set_apart(items, sources)
            for shard, log in logs.items():
                keys.setdefault(shard, []).extend(log)
            yield rest
        shards = list(sources)
        for start in range(0, len(shards), _SHARDS_AT_ONCE):
            some = {shard: sources[shard] for shard in shards[start : start + _SHARDS_AT_ONCE]}
            logs = await with_retries(partial(whole_logs, ledger.frames, keys, some, tips))
            for log in logs.values():
                yield log


@contextlib.asynccontextmanager
async def _pinned(ledger: Ledger) -> AsyncIterator[None]:
    """If a pin fails, a frame may be missed, and the backup then starts again."""

    async def pin() -> None:
        with contextlib.suppress(FramesUnavailable):
            await ledger.frames.pin()

    async def keep_pinning() -> None:
        while True:
            await asyncio.sleep(PIN_S / 6)
            await pin()

    async with contextlib.AsyncExitStack() as stack:
        if await with_retries(partial(any_log_exists, ledger)):
            await pin()
            stack.callback(asyncio.create_task(keep_pinning()).cancel)
        yield
