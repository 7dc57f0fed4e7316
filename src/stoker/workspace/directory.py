"""One object's durable directory, on the machine that has the object.

`prepare` comes before each call and `save` after it. The caller is never told whether a result
has committed. It learns that from the version that the next call asks for.
"""

import asyncio
import os
import time
from collections import Counter
from collections.abc import (
    Awaitable,
    Callable,
    Collection,
    Generator,
    Iterable,
)
from contextlib import closing, nullcontext, suppress
from itertools import chain
from math import inf
from typing import Any, NamedTuple, TypeVar

from stoker.blobs.interface import BlobMissing, Blobs, BlobsFull, BlobSpace
from stoker.blobs.names import name_blob, parse_layer, parse_name
from stoker.errors import TooLarge
from stoker.ledger.retry import with_retries
from stoker.protocol.outcomes import Holds, Result
from stoker.workflow.calls import LOOP_RULES
from stoker.workflow.keeping import Directory
from stoker.workflow.objects.leftovers import Programs
from stoker.workspace import layers
from stoker.workspace.bases import Bases, height_of_base
from stoker.workspace.copying import Packer, Unpacker, Use, differing
from stoker.workspace.disk import make_top_folder
from stoker.workspace.excluding import Exclusion
from stoker.workspace.folders import OwnedFolder
from stoker.workspace.layers import ITEM_BYTES, TOP, Layer, compress, cost_of, find, layers_to_keep
from stoker.workspace.packs import Cut, Pack, compress_pack, fetch_pieces
from stoker.workspace.scanning import TICK_NS, ScannedTree
from stoker.workspace.threads import RunInThread, pipeline
from stoker.workspace.watching import mapped_inodes, open_inodes

T = TypeVar("T")

PACKS_AT_ONCE = 3
MANY_PATHS = 500
"""Directories that put back more take turns. Threads that each make many short system calls pass
the interpreter's lock about at each, and end later than if they had gone one by one."""
DEAD_FACTOR = 1.25
"""A save that has no room replaces all the layers, if they would hold this many times its files."""
ROUNDS_MAX = 3
"""A save ends with a scan that finds nothing new, and is then a picture of one moment. Programs
that never stop writing get this many tries."""


class Need(NamedTuple):
    """What a save asks of the blob store, in bytes."""

    more: int
    written: int = 0
    replaced: int = 0
    """Of earlier layers, which are freed once it commits."""


Admits = Callable[[BlobSpace, Need], bool]


def under_quota(space: BlobSpace, need: Need) -> bool:
    return space.fits(need.more)


class NoRoom(Exception):
    """A save has not fitted in the blob store, and has taken back what it wrote."""

    def __init__(self, least_bytes: int, replaced_bytes: int = 0) -> None:
        self.need = Need(least_bytes, replaced=replaced_bytes)


class DurableDirectory:
    """One of its coroutines runs at a time."""

    def __init__(
        self,
        path: str,
        options: Directory,
        blobs: Blobs,
        shard: int,
        offload: RunInThread,
        rules: int = LOOP_RULES,
        lineage: str = "",
        bases: Bases | None = None,
    ) -> None:
        """The directories of one process share their `bases`."""
        self._bases = Bases(offload) if bases is None else bases
        self.kind = tuple(options.exclude), options.max_bytes, rules
        """A directory can take the place of another only if this is the same."""
        self.path = os.path.join(path, TOP.decode())
        self._shard = shard
        """No name that is stored has it, since a restore of the cluster may change it."""
        self._options, self._blobs, self._offload = options, blobs, offload
        self._exclusion, self._lineage = Exclusion(options.exclude, rules), lineage
        self._folder: OwnedFolder | None = None
        self._sound = False
        """The disk is as `_stack` has it, but for `_dirty` and for what a scan would find."""
        self._stack: list[Layer] = []
        self._dirty: set[bytes] = set()
        self._saved: list[Layer] = []
        """The stack of the last save, which may have committed or not."""
        self._mapped: set[int] = set()
        """The inodes that were mapped at the last save, and may have been written since."""

    @property
    def is_in_place(self) -> bool:
        return self._folder is not None and self._folder.is_in_place

    @property
    def layers(self) -> list[Layer]:
        """Those that its files were last known to come from. Empty if it is not sound."""
        return (self._saved or self._stack) if self._sound else []

    def resume(self, root: str) -> bool:
        """Take the files as they are, and save their changes against this manifest.
        False if they are not known to come from it."""
        saved, self._saved = self._saved, []
        if saved and _root(saved) == root:
            self._stack, self._dirty = saved, set()
        return self._sound and _root(self._stack) == root and self.is_in_place

    async def prepare(self, root: str, is_a_fork: bool = False) -> None:
        """Make the files as this manifest has them, or with none make an empty directory. This is
        both a restore and a rollback. All the object's programs must be dead."""
        if not self.resume(root) or not root:
            await self._begin_afresh(root)
            if self._bases.are_used and (height := height_of_base(self._stack)):
                await self._clone(self._stack[:height], is_a_fork)
                if not self._dirty:
                    self._sound = True
                    return
        self._sound = False
        try:
            unpacker = await self._put_back(self._clear)
        except TooLarge:  # A failed call has left more than a scan takes in.
            await self._begin_afresh(root)
            unpacker = await self._put_back(self._clear)
        if unpacker:
            await self._fill(unpacker)
            await self._put_back(self._finish, unpacker)
        self._sound = True

    async def _clone(self, stack: list[Layer], is_a_fork: bool) -> None:
        """Make the plain paths of these lower layers, and leave the rest `_dirty`."""
        base = await self._bases.take(stack, self.kind, self._exclusion, keep=is_a_fork)
        assert base.plan is not None
        if base.plan.is_empty:
            return
        await self._offload(make_top_folder, self._top, TOP, 0o700)
        with self._tree.watcher.lent(len(self._dirty)) as events:
            survey = await self._bases.clone(base, self._top, events, self._blob)
        # So that any later write gives its file another time.
        await asyncio.sleep(min(survey.newest_ns + TICK_NS - time.time_ns(), TICK_NS) / 1e9)
        self._tree.adopt(survey)
        above = (layer.manifest.items for layer in self._stack[len(stack) :])
        self._dirty = base.plan.left_out.union(*above)

    async def move_to(self, path: str) -> None:
        """Raises `OSError`. All the programs that have used it must be dead."""
        assert self._folder is not None
        await self._offload(self._folder.move_to, path)
        self.path = os.path.join(path, TOP.decode())

    async def switch_to(self, stack: list[Layer]) -> None:
        """Make the files of an object that has ended into a new one's, with nothing left over."""
        if self.resume(_root(self.layers)):
            self._rebase_on(stack)
            self._sound = False
            with suppress(TooLarge):
                await self._offload(self._scan)
                async with self._bases.bulk_turn:  # It lists every folder.
                    await self._offload(self._tree.remove_excluded)
                self._sound = True
        await self.prepare(_root(stack))

    async def _put_back(self, work: Callable[..., T], /, *args: Any) -> T:
        """One part of `prepare`. No turn is held while the blob store is awaited."""
        async with self._bases.bulk_turn if len(self._dirty) > MANY_PATHS else nullcontext():
            return await self._offload(work, *args)

    async def rewind(self, old_root: str, root: str) -> None:
        """As `prepare`, for files that were of `old_root`. It touches only what differs."""
        if old_root and self.resume(old_root):
            await self.rebase(root)
        await self.prepare(root, is_a_fork=True)

    async def rebase(self, root: str) -> None:
        """After `prepare`: keep the files, but save their changes against this other manifest."""
        self._rebase_on(await self.load(root))

    def _rebase_on(self, new: list[Layer]) -> None:
        stacks = self._stack, new
        common = set.intersection(*({layer.name for layer in stack} for stack in stacks))
        for layer in chain(*stacks):
            if layer.name not in common:
                self._dirty.update(layer.manifest.items)
        self._stack = stacks[1]

    async def save(
        self, result: Result, prefix: str, pids: Programs = tuple, admits: Admits = under_quota
    ) -> None:
        """Write what has changed as blobs, and name them in a call's result. `prefix` begins the
        names of a new layer. Raises `TooLarge`, `NoRoom` and `OSError`."""
        try:
            await self._save(result, prefix, pids, admits, whole=False)
        except NoRoom:
            if not self._may_be_much_dead():
                raise
            # The first try's names have been deleted, and so must not be used again.
            await self._save(result, f"{prefix}w", pids, admits, whole=True)

    def _changed_bytes(self) -> int:
        return sum(it.size for it in map(self._tree.stamps.get, self._dirty) if it)

    def _may_be_much_dead(self) -> bool:
        """Of the layers, if one more is added."""
        stored_bytes = sum(layer.stored_bytes for layer in self._stack)
        return stored_bytes + self._changed_bytes() > DEAD_FACTOR * self._tree.size

    async def _is_last_chance(self, admits: Admits) -> bool:
        """Whether all the layers can be replaced now, and could not once one more is added."""
        if self._tree.size <= layers.MERGE_BYTES_MAX or not self._may_be_much_dead():
            return False
        space, size = await with_retries(self._blobs.space, inf), self._tree.size
        if space.fits(size + self._changed_bytes()):
            return False
        replaced = self._size_of(name for it in self._stack for name in it.manifest.packs)
        return admits(space, Need(size, replaced=replaced))

    async def _save(
        self, result: Result, prefix: str, pids: Programs, admits: Admits, whole: bool
    ) -> None:
        written: list[str] = []
        if plan := await self._offload(self._plan, pids, whole):
            below, paths = plan
            if below and await self._is_last_chance(admits):
                below, paths = [], paths.union(*(layer.manifest.items for layer in below))
            packer = Packer(self._top, self._tree, below, self._options.max_bytes)
            merged = self._stack[len(below) :]
            replaced = self._size_of(name for it in merged for name in it.manifest.packs)

            async def has_room(more: int, landed: int) -> bool:
                return await self.has_room(Need(more, landed, replaced), admits)

            try:
                await self._put_all(prefix, self._packs(packer, paths), written, has_room)
                # Saves that asked at the same moment may have been promised the same room.
                if written and not await has_room(0, self._size_of(written)):
                    raise BlobsFull("other saves have taken the room")
                packer.manifest.packs = written[:]
                manifest = (layers.encode_manifest(it) for it in [packer.manifest])
                await self._put_all(prefix, manifest, written, compressed=compress)
            except BlobsFull:
                names = [f"{self._shard}/{name}" for name in written if name]
                await with_retries(lambda: self._blobs.delete(names), inf)
                raise NoRoom(self._size_of(filter(None, written)), replaced) from None
            self._saved = [*below, await self._offload(Layer.of, written[-1], packer.manifest)]
        stack = self._saved or self._stack
        result.state_version += f" {_root(stack)}"
        result.holds = Holds(
            result.holds.warm_s if result.holds else 0.0,
            tuple(parse_layer(layer.name).number for layer in stack),
            tuple(written),
            sum(1 + len(layer.manifest.packs) for layer in stack),
        )

    async def remove(self) -> None:
        await self._offload(self.remove_now)

    async def _begin_afresh(self, root: str) -> None:
        await self.remove()
        self._stack = await self.load(root)
        await self._offload(self._make_folder)

    # The blob store. An outage only delays a call, as one of the ledger does.

    async def has_room(self, need: Need, admits: Admits) -> bool:
        return admits(await with_retries(self._blobs.space, inf), need)

    def _size_of(self, names: Iterable[str]) -> int:
        return sum(parse_name(f"{self._shard}/{name}").size for name in names)

    async def _get(self, names: list[str]) -> list[bytes]:
        names = [f"{self._shard}/{name}" for name in names]
        return await with_retries(lambda: self._blobs.get(names), inf, unless=BlobMissing)

    async def load(self, root: str) -> list[Layer]:
        if not root:
            return []
        known = self._bases.layers() | {layer.name: layer for layer in self._stack}

        async def read(names: list[str]) -> list[Layer]:
            if lacking := [name for name in names if name not in known]:
                for name, blob in zip(lacking, await self._get(lacking), strict=True):
                    known[name] = await self._offload(Layer.read, name, blob)
            return [known[name] for name in names]

        (top,) = await read([root])
        return [*await read(top.manifest.below), top]

    async def _pack(self, name: str, uses: list[Use]) -> Cut:
        if plain := self._bases.pack(name):
            return plain.cut
        wanted = {digest: place for *_, place, digest in uses}
        some = await fetch_pieces(self._blobs, f"{self._shard}/{name}", wanted, self._offload)
        return some or Pack(await self._blob(name)).cut

    async def _blob(self, name: str) -> bytes:
        return (await self._get([name]))[0]

    async def _fill(self, unpacker: Unpacker) -> None:
        turn = asyncio.Lock()

        async def fill(pack: str | int) -> None:
            cut = await self._pack(pack, unpacker.uses[pack]) if isinstance(pack, str) else None
            async with turn:
                await self._put_back(unpacker.fill, pack, cut)

        async with pipeline(PACKS_AT_ONCE) as start:
            for pack in unpacker.uses:
                await start(fill(pack))

    async def _put_all(
        self,
        prefix: str,
        packs: Generator[bytes, None, None],
        names: list[str],
        has_room: Callable[[int, int], Awaitable[bool]] | None = None,
        compressed: Callable[[bytes], bytes] = compress_pack,
    ) -> None:
        """`has_room` gets the bytes that are still to land, and those that have."""
        turn, sent = asyncio.Lock(), dict[Any, int]()

        async def fits(size: int) -> bool:
            landed = sum(each for task, each in sent.items() if task.done())
            return not has_room or await has_room(size + sum(sent.values()) - landed, landed)

        async def take_room(size: int) -> None:
            """Packs on their way count too. They land before a refusal, so that none lands late."""
            async with turn:
                flying = [task for task in sent if not task.done()]
                if not await fits(size):
                    if flying:
                        await asyncio.wait(flying)
                    if not (flying and await fits(size)):
                        raise BlobsFull("the blob store is at its quota")
                sent[asyncio.current_task()] = size

        async def put(number: int, pack: bytes) -> None:
            blob = await self._offload(compressed, pack)
            name = name_blob(self._shard, f"{prefix}{number:x}", blob)
            names[number] = name.partition("/")[2]
            await take_room(len(blob))
            await with_retries(lambda: self._blobs.put({name: blob}), inf, unless=BlobsFull)

        with closing(packs):
            async with pipeline(PACKS_AT_ONCE) as start:
                while pack := await self._offload(next, packs, b""):
                    names.append("")
                    await start(put(len(names) - 1, pack))

    # The disk. These block.

    def _make_folder(self) -> None:
        self._dirty = {path for layer in self._stack for path in layer.manifest.items}
        folder = OwnedFolder(os.path.dirname(self.path), self._lineage)
        try:
            self._tree = ScannedTree(folder.descriptor, self._exclusion, len(self._dirty))
        except OSError:
            folder.remove()
            raise
        self._folder, self._top = folder, folder.descriptor
        if not self._stack:
            make_top_folder(self._top, TOP)

    def remove_now(self) -> None:
        self._sound, self._stack, self._saved = False, [], []
        folder, self._folder = self._folder, None
        if folder:
            self._tree.watcher.close()
            del self._tree
            folder.remove()

    def _scan(self, pids: Collection[int] = ()) -> set[bytes]:
        was_sound, self._sound = self._sound, False
        self._dirty |= (changed := self._tree.scan(open_inodes(pids)))
        self._sound = was_sound
        return changed

    def _differing(self, pids: Collection[int] = ()) -> set[bytes]:
        mapped = mapped_inodes(pids)
        self._dirty |= self._tree.take_unsure()
        self._scan(pids)
        inodes, self._mapped = self._mapped | mapped, mapped
        self._dirty.update(self._tree.paths_of(inodes), self._tree.unproven)
        self._dirty = differing(self._top, self._tree, self._stack, self._dirty)
        return self._dirty

    def _clear(self) -> Unpacker | None:
        if self._stack and (wrong := self._differing() | self._tree.unsavable):
            return Unpacker(self._top, self._tree, self._stack, wrong)
        return None

    def _finish(self, unpacker: Unpacker) -> None:
        unpacker.finish()
        self._tree.scan()
        self._note_excluded()

    def _note_excluded(self) -> None:
        """A deploy may have excluded some of what was saved. The next save drops that."""
        self._dirty = {it for it in self._dirty - self._tree.stamps.keys() if find(self._stack, it)}

    def _plan(self, pids: Programs, whole: bool) -> tuple[list[Layer], set[bytes]] | None:
        tree, stack = self._tree, self._stack
        paths = self._differing(list(pids()))
        if stack and not paths:
            return None
        new_cost = cost_of(it.size if it else 0 for it in map(tree.stamps.get, paths))
        keep = layers_to_keep(stack, new_cost, tree.size + ITEM_BYTES * len(tree.stamps))
        keep = 0 if whole else keep
        return stack[:keep], paths.union(*(layer.manifest.items for layer in stack[keep:]))

    def _packs(self, packer: Packer, paths: set[bytes]) -> Generator[bytes, None, None]:
        for rounds in range(ROUNDS_MAX):
            if rounds and not (paths := self._scan() | packer.missed):
                break
            if self._tree.size > self._options.max_bytes:
                raise TooLarge(self._why_too_large())
            yield from packer.add(paths)
        self._tree.unsure |= packer.missed
        yield from packer.finish()

    def _why_too_large(self) -> str:
        parts = Counter[bytes]()
        for path, stamp in self._tree.stamps.items():
            parts[path.partition(b"/")[2].partition(b"/")[0]] += stamp.size
        name, size = parts.most_common(1)[0]
        return (
            f"the directory holds {self._tree.size:,} bytes, with {size:,} in "
            f"{os.fsdecode(name)!r}, and its max_bytes is {self._options.max_bytes:,}. Remove or "
            "exclude some files, or raise that limit"
        )


def _root(stack: list[Layer]) -> str:
    return stack[-1].name if stack else ""
