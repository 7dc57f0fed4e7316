"""A prefix cache: a tree of whole blocks, each named by the hash of all the text up to its end.

A context is what a finished request leaves behind. It holds only its last block, and a block
holds its parent, so a block lives exactly as long as the best context that runs through it.
"""

from __future__ import annotations

import heapq
from collections import OrderedDict
from collections.abc import Iterable, Sequence
from math import inf

RANKS_MAX = 65_536
UNRANKED, RELEASED = inf, -inf

_Key = str | int
"""A context's name or, if it has none, its last block's."""


class Block:
    __slots__ = ("depth", "holders", "name", "parent", "pins", "state")

    def __init__(self, name: int, parent: Block | None, state: int) -> None:
        self.name = name
        self.parent = parent
        self.depth: int = parent.depth + 1 if parent else 0
        self.state = state
        """What the model computed from the text up to here."""
        self.holders = 0
        """Children, and contexts and running requests that end here."""
        self.pins = 0
        """Pinned children, and running requests that end here."""


class BlockCache:
    """Evicts from the tail of the lowest-ranked context, and among equals the least recent."""

    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self.root = Block(0, None, 0)
        self.root.holders = self.root.pins = 1
        self.blocks: dict[int, Block] = {}
        self.pinned = 0
        self.reserved = 0
        """Promised to running requests, and not yet in the tree."""
        self._contexts: dict[_Key, tuple[Block, float, int]] = {}
        """Each one's last block, rank and time of use."""
        self._order: list[tuple[float, int, _Key]] = []
        self._ranks: OrderedDict[str, float] = OrderedDict()
        self._uses = 0

    @property
    def in_use(self) -> int:
        return self.pinned + self.reserved

    def longest_prefix(self, names: Sequence[int], count: int) -> Block:
        """The last cached block among the first `count` names, or the root."""
        low, high = 0, count
        while low < high:
            middle = (low + high + 1) // 2
            if names[middle - 1] in self.blocks:
                low = middle
            else:
                high = middle - 1
        return self.blocks[names[low - 1]] if low else self.root

    def acquire(self, tip: Block, more: int, context: str | None, spare: int = 0) -> bool:
        """Pin a cached prefix and reserve `more` blocks after it, if that leaves `spare` ones."""
        self._pin(tip)
        if self.in_use + more + spare > self.capacity:
            self._unpin(tip)
            return False
        tip.holders += 1
        if context is not None:
            self._supersede(context, tip)
        return self.reserve(more)

    def reserve(self, more: int) -> bool:
        """Evict idle blocks to make room, unless running requests leave too little."""
        if self.in_use + more > self.capacity:
            return False
        self.reserved += more
        while len(self.blocks) + self.reserved > self.capacity:
            self._trim_worst(len(self.blocks) + self.reserved - self.capacity)
        return True

    def extend(self, tip: Block, computed: Iterable[tuple[int, int]]) -> Block:
        """Turn reserved blocks into cached ones, from (name, state) pairs. Returns the new tip."""
        last = tip
        for name, state in computed:
            block = self.blocks.get(name)
            if block is None:
                block = self.blocks[name] = Block(name, last, state)
                last.holders += 1
            self.reserved -= 1
            last = block
        self._pin(last)
        last.holders += 1
        self._unpin(tip)
        self._let_go(tip)
        return last

    def finish(self, tip: Block, reserved: int, context: str | None, keep: Block) -> None:
        """End a request. The blocks up to `keep` stay, idle, as its context."""
        self.reserved -= reserved
        self._unpin(tip)
        if keep is not self.root:
            rank = UNRANKED if context is None else self._ranks.get(context, UNRANKED)
            self._keep(keep.name if context is None else context, keep, rank)
        self._let_go(tip)
        if len(self._contexts) > 2 * self.capacity:
            self._trim_worst(self.capacity)

    def rank(self, context: str, rank: float) -> None:
        """A rank lasts until the next one, also through the context's requests."""
        self._ranks[context] = rank
        self._ranks.move_to_end(context)
        if len(self._ranks) > RANKS_MAX:
            self._ranks.popitem(last=False)
        if (held := self._contexts.get(context)) and held[1] != rank:
            self._file(context, held[0], rank, held[2])

    def drop_idle(self) -> None:
        while self._contexts:
            self._trim_worst(self.capacity)

    def check_invariants(self) -> None:
        assert len(self.blocks) + self.reserved <= self.capacity
        assert self.pinned == sum(block.pins > 0 for block in self.blocks.values())
        for block in self.blocks.values():
            assert block.parent and block.holders > 0
            assert block.parent is self.root or self.blocks[block.parent.name] is block.parent

    def _supersede(self, context: str, tip: Block) -> None:
        """A context's new request makes what it held before worthless, but for their overlap."""
        if self._ranks.get(context) == RELEASED:
            del self._ranks[context]
        if held := self._contexts.pop(context, None):
            if held[0] is not tip and held[0].name not in self._contexts:
                self._keep(held[0].name, held[0], RELEASED)
            self._let_go(held[0])

    def _keep(self, key: _Key, tip: Block, rank: float) -> None:
        tip.holders += 1
        if held := self._contexts.get(key):
            self._let_go(held[0])
        self._uses += 1
        self._file(key, tip, rank, self._uses)

    def _file(self, key: _Key, tip: Block, rank: float, used: int) -> None:
        self._contexts[key] = (tip, rank, used)
        heapq.heappush(self._order, (rank, used, key))
        if len(self._order) > 4 * len(self._contexts) + 64:
            self._order = sorted((held[1], held[2], key) for key, held in self._contexts.items())

    def _trim_worst(self, wanted: int) -> None:
        """Free up to `wanted` blocks that only the worst context holds."""
        rank, used, key = self._order[0]
        held = self._contexts.get(key)
        if held and held[1] == rank and held[2] == used:
            tip = held[0]
            while wanted and tip.holders == 1 and tip.parent:
                del self.blocks[tip.name]
                tip, wanted = tip.parent, wanted - 1
            if tip.holders == 1:
                self._contexts[key] = (tip, rank, used)
                return
            tip.holders -= 1
            del self._contexts[key]
        heapq.heappop(self._order)

    def _let_go(self, block: Block) -> None:
        block.holders -= 1
        while not block.holders and block.parent:
            del self.blocks[block.name]
            block = block.parent
            block.holders -= 1

    def _pin(self, block: Block) -> None:
        block.pins += 1
        while block.pins == 1 and block.parent:
            self.pinned += 1
            block = block.parent
            block.pins += 1

    def _unpin(self, block: Block) -> None:
        block.pins -= 1
        while not block.pins and block.parent:
            self.pinned -= 1
            block = block.parent
            block.pins -= 1
