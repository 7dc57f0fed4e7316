"""What one node's directories share as they are made: the bases of recent forks.

A base is the lower layers of a large stack, with a plan and with its packs decompressed. Those are
in files that have no name, so no tool can reach them, and they end with the node. A fork of a base
that is here fetches nothing. See journal/fast-forks.md.
"""

import asyncio
import os
import shutil
import tempfile
from array import array
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Hashable, Sequence
from weakref import WeakValueDictionary, finalize

from stoker.workspace import cloning
from stoker.workspace.cloning import Plan, Source, Steps
from stoker.workspace.excluding import Exclusion
from stoker.workspace.layers import Layer
from stoker.workspace.packs import Pack
from stoker.workspace.scanning import Survey
from stoker.workspace.threads import RunInThread, pipeline

COST_MIN = 1_000_000
"""As `Layer.cost`. A smaller directory is unpacked in a few milliseconds."""
ABOVE_SHARE = 1 / 16
"""The top layers that cost less than this share of a stack are no part of its base."""
BASE_S = 600.0
KEPT_DISK_SHARE, KEPT_BYTES_MAX, BASES_MAX = 0.1, 8 << 30, 64
_PATH_BYTES = 8000
"""What a path counts for. Its memory is far less, but is also scarcer than the disk."""
THREADS_MAX = 16

Fetch = Callable[[str], Awaitable[bytes]]


class PlainPack:
    """Its file is freed once no base or directory holds it."""

    def __init__(self, source: Source) -> None:
        self.source, self.descriptor = source, -1
        self.loading = asyncio.Lock()

    def store(self, folder: str, blob: bytes | None) -> None:
        """It blocks."""
        data = self.source.inline if blob is None else b"".join(Pack(blob).frames())
        file = tempfile.TemporaryFile(dir=folder)  # noqa: SIM115
        finalize(self, file.close)
        cloning.write_source(file, self.source, data or b"")
        self.descriptor = file.fileno()

    def cut(self, start: int, end: int) -> bytes:
        """One piece."""
        return os.pread(self.descriptor, end - start, self.source.layout[start][1])


class Base:
    def __init__(self, stack: Sequence[Layer]) -> None:
        self.stack, self.used_s = stack, 0.0
        self.size = sum(it.stored_bytes + _PATH_BYTES * len(it.manifest.items) for it in stack)
        self.plan: Plan | None = None
        self.planning = asyncio.Lock()
        self.packs: set[PlainPack] = set()


def height_of_base(stack: Sequence[Layer]) -> int:
    """0 if the stack is too small to need one."""
    height, total, above = len(stack), sum(layer.cost for layer in stack), 0
    if total < COST_MIN:
        return 0
    while height > 1 and (above := above + stack[height - 1].cost) < ABOVE_SHARE * total:
        height -= 1
    return height


class Bases:
    def __init__(self, offload: RunInThread, folder: str = "") -> None:
        """With no `folder` for their files there are none, as in a rehearsal."""
        self.are_used = bool(folder) and cloning.is_available()
        self.bulk_turn = asyncio.Lock()
        """Held for a large piece of work that needs the interpreter's lock."""
        self._offload, self._folder = offload, folder
        self._kept: OrderedDict[Hashable, Base] = OrderedDict()
        """The least recently used is first."""
        self._packs: WeakValueDictionary[str, PlainPack] = WeakValueDictionary()
        self._width = min(len(os.sched_getaffinity(0)), THREADS_MAX) if self.are_used else 1
        self._cores = asyncio.Semaphore(self._width)

    def __bool__(self) -> bool:
        return bool(self._kept)

    def layers(self) -> dict[str, Layer]:
        return {layer.name: layer for base in self._kept.values() for layer in base.stack}

    def pack(self, name: str) -> PlainPack | None:
        pack = self._packs.get(name)
        return pack if pack and pack.descriptor >= 0 else None

    def drop_older(self, now: float) -> None:
        while self._kept and next(iter(self._kept.values())).used_s + BASE_S <= now:
            self._kept.popitem(last=False)

    async def take(
        self, stack: Sequence[Layer], kind: Hashable, exclusion: Exclusion, keep: bool
    ) -> Base:
        """`kind` stands for `exclusion`. A restore does not `keep` one, since it is seldom made
        twice on one node, and would need twice its room."""
        key = stack[-1].name, kind
        base = self._kept.get(key) or Base(stack)
        room = min(KEPT_DISK_SHARE * shutil.disk_usage(self._folder).total, KEPT_BYTES_MAX)
        if key in self._kept or (keep and base.size <= room):
            self._kept[key], base.used_s = base, asyncio.get_running_loop().time()
            self._kept.move_to_end(key)
            while len(self._kept) > BASES_MAX or sum(it.size for it in self._kept.values()) > room:
                self._kept.popitem(last=False)
        async with base.planning:
            if base.plan is None:
                async with self.bulk_turn:
                    base.plan = await self._offload(Plan, stack, exclusion)
        return base

    async def clone(self, base: Base, top: int, events: int, fetch: Fetch) -> Survey:
        """Make its plan's paths in an empty folder. `events` is as in `Steps.take`."""
        plan = base.plan
        assert plan is not None
        stamps: dict[Steps, array[int]] = {}

        async def take(steps: Steps) -> None:
            pack = await self._loaded(steps.source, fetch) if steps.source else None
            if pack and base.used_s:
                base.packs.add(pack)
            async with self._cores:
                source = pack.descriptor if pack else -1
                stamps[steps] = await self._offload(steps.take, top, source, events)

        async with pipeline(self._width + 2) as start:
            for steps in plan.parts:
                await start(take(steps))
        await take(plan.last)
        joined = b"".join(stamps[steps] for steps in (*plan.parts, plan.last))
        return await self._offload(plan.survey, array("q", joined))

    async def _loaded(self, source: Source, fetch: Fetch) -> PlainPack:
        """Forks that are made together fetch and decompress each pack once."""
        pack = self._packs.setdefault(source.name, PlainPack(source))
        async with pack.loading:
            if pack.descriptor < 0:
                blob = await fetch(source.name) if source.inline is None else None
                async with self._cores:
                    await self._offload(pack.store, self._folder, blob)
        return pack
