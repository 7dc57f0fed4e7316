"""A prefix cache: a radix tree of whole blocks.

A context is what a finished request leaves behind. It holds only its last node, and a node holds
its parent, so a block lives exactly as long as the best context that runs through it.
"""

from __future__ import annotations

import heapq
from collections import OrderedDict
from collections.abc import Sequence
from math import inf

from stoker.standins.segments import Segment

RANKS_MAX = 65_536
UNRANKED, RELEASED = inf, -inf

_Key = str | int
"""A context's name or, if it has none, its last block's."""


class RadixNode(Segment):
    """Children, contexts and running requests hold on only at its end."""

    __slots__ = ("holders", "parent", "pins")

    def __init__(
        self, parent: RadixNode | None, names: Sequence[int], states: Sequence[int], end: int
    ) -> None:
        self.parent = parent
        self.names = names
        self.states = states
        self.start = parent.end if parent else 0
        self.end = end
        self.holders = 0
        """Children, and contexts and running requests that end here."""
        self.pins = 0
        """Pinned children, and running requests that end here."""


class BlockCache:
    """Evicts from the tail of the lowest-ranked context, and among equals the least recent."""

    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self.root = RadixNode(None, (), (), 0)
        self.root.holders = self.root.pins = 1
        self.size = 0
        """The blocks in the tree."""
        self.pinned = 0
        self.reserved = 0
        """Promised to running requests, and not yet in the tree."""
        self._nodes: dict[int, RadixNode] = {}
        """By the name of each one's first block."""
        self._contexts: dict[_Key, tuple[RadixNode, float, int]] = {}
        """Each one's last node, rank and time of use."""
        self._order: list[tuple[float, int, _Key]] = []
        self._ranks: OrderedDict[str, float] = OrderedDict()
        self._uses = 0

    @property
    def in_use(self) -> int:
        return self.pinned + self.reserved

    def longest_prefix(
        self, names: Sequence[int], count: int, known: RadixNode | None = None
    ) -> RadixNode:
        """The node that ends with the last cached block among the first `count`, or the root."""
        nodes, last = self._nodes, known or self.root
        end = last.end
        while end < count and (node := nodes.get(names[end])):
            end = node.end
            if end > count or node.names[end - 1] != names[end - 1]:
                node = self._split(node, end := node.overlap(names, count))
            last = node
        return last

    def acquire(self, tip: RadixNode, more: int, context: str | None, spare: int = 0) -> bool:
        """Pin a cached prefix and reserve `more` blocks after it, if that leaves `spare` ones."""
        self._pin(tip)
        if self.pinned + self.reserved + more + spare > self.capacity:
            self._unpin(tip)
            return False
        tip.holders += 1
        if context is not None:
            self._supersede(context, tip)
        elif tip.end and (held := self._contexts.pop(tip.names[tip.end - 1], None)):
            self._let_go(held[0])  # The request will leave a later context with all its blocks.
        return not more or self.reserve(more)

    def reserve(self, more: int) -> bool:
        """Evict idle blocks to make room, unless running requests leave too little."""
        room = self.capacity - self.reserved - more
        if self.pinned > room:
            return False
        self.reserved += more
        while self.size > room:
            self._trim_worst(self.size - room)
        return True

    def extend(
        self, tip: RadixNode, names: Sequence[int], states: Sequence[int], end: int
    ) -> RadixNode:
        """Turn a request's reserved blocks into cached ones, up to `end`. Returns its new tip."""
        more = end - tip.end
        self.reserved -= more
        if tip.holders == 1:
            tip.names, tip.states, tip.end = names, states, end
            self.size += more
            self.pinned += more
            return tip
        last = self.longest_prefix(names, end, tip)
        if last.end < end:
            last.holders += 1
            self.size += end - last.end
            last = RadixNode(last, names, states, end)
            self._nodes[names[last.start]] = last
        self._pin(last)
        last.holders += 1
        tip.pins -= 1
        tip.holders -= 1
        return last

    def finish(self, tip: RadixNode, reserved: int, context: str | None, keep: RadixNode) -> None:
        """End a request. The blocks up to `keep` stay, idle, as its context."""
        self.reserved -= reserved
        self._unpin(tip)
        if keep.end and context is None:
            self._keep(keep.names[keep.end - 1], keep, UNRANKED)
        elif keep.end and context is not None:
            self._keep(context, keep, self._ranks.get(context, UNRANKED))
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
        nodes = self._nodes.values()
        assert self.size + self.reserved <= self.capacity
        assert self.size == sum(node.end - node.start for node in nodes)
        assert self.pinned == sum(node.end - node.start for node in nodes if node.pins)
        for node in nodes:
            parent = node.parent
            assert parent and node.holders > 0 and parent.end == node.start < node.end
            assert parent is self.root or self._nodes[parent.names[parent.start]] is parent

    def _split(self, node: RadixNode, end: int) -> RadixNode:
        """Returns a new node for its blocks up to `end`. Its holders keep the rest."""
        head = RadixNode(node.parent, node.names, node.states, end)
        head.holders, head.pins = 1, min(1, node.pins)
        node.parent, node.start = head, end
        self._nodes[node.names[head.start]], self._nodes[node.names[end]] = head, node
        return head

    def _supersede(self, context: str, tip: RadixNode) -> None:
        """A context's new request makes what it held before worthless, but for their overlap."""
        if self._ranks.get(context) == RELEASED:
            del self._ranks[context]
        if held := self._contexts.pop(context, None):
            old = held[0]
            if old is not tip and (name := old.names[old.end - 1]) not in self._contexts:
                self._keep(name, old, RELEASED)
            self._let_go(old)

    def _keep(self, key: _Key, tip: RadixNode, rank: float) -> None:
        tip.holders += 1
        if held := self._contexts.get(key):
            self._let_go(held[0])
        self._uses += 1
        self._file(key, tip, rank, self._uses)

    def _file(self, key: _Key, tip: RadixNode, rank: float, used: int) -> None:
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
                freed = tip.end - tip.start
                if freed > wanted:
                    freed = wanted
                    tip.end -= freed
                else:
                    del self._nodes[tip.names[tip.start]]
                    tip = tip.parent
                self.size -= freed
                wanted -= freed
            if tip.holders == 1:
                self._contexts[key] = (tip, rank, used)
                return
            tip.holders -= 1
            del self._contexts[key]
        heapq.heappop(self._order)

    def _let_go(self, node: RadixNode) -> None:
        node.holders -= 1
        while not node.holders and node.parent:
            del self._nodes[node.names[node.start]]
            self.size -= node.end - node.start
            node = node.parent
            node.holders -= 1

    def _pin(self, node: RadixNode) -> None:
        node.pins += 1
        while node.pins == 1 and node.parent:
            self.pinned += node.end - node.start
            node = node.parent
            node.pins += 1

    def _unpin(self, node: RadixNode) -> None:
        node.pins -= 1
        while not node.pins and node.parent:
            self.pinned -= node.end - node.start
            node = node.parent
            node.pins -= 1
