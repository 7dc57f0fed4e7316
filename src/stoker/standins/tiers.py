"""Where computed blocks are kept besides a server's own cache: each block's state, by its name."""

from collections import OrderedDict
from collections.abc import Sequence
from typing import Protocol


class Tier(Protocol):
    def read(self, names: Sequence[int], start: int) -> list[int]:
        """The states of a context's blocks from `start` up to the first that is missing."""

    def write(self, names: Sequence[int], states: Sequence[int]) -> None: ...

    def touch(self, names: Sequence[int]) -> None:
        """A context was used."""


class HostTier:
    """Host memory. The least recently used block goes first, and a context's tail before its head,
    since a block is of no use without those before it."""

    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self.blocks: OrderedDict[int, int] = OrderedDict()

    def read(self, names: Sequence[int], start: int) -> list[int]:
        states = _leading(self.blocks, names[start:])
        self.touch(names[: start + len(states)])
        return states

    def write(self, names: Sequence[int], states: Sequence[int]) -> None:
        blocks = self.blocks
        for name, state in zip(reversed(names), reversed(states), strict=True):
            blocks[name] = state
            blocks.move_to_end(name)
        while len(blocks) > self.capacity:
            blocks.popitem(last=False)

    def touch(self, names: Sequence[int]) -> None:
        blocks = self.blocks
        for name in reversed(names):
            if name in blocks:
                blocks.move_to_end(name)


class Pool:
    """The `pooled` yardstick: every block that any server has computed, for ever and at no cost."""

    def __init__(self) -> None:
        self.blocks: dict[int, int] = {}

    def read(self, names: Sequence[int], start: int) -> list[int]:
        return _leading(self.blocks, names[start:])

    def write(self, names: Sequence[int], states: Sequence[int]) -> None:
        self.blocks.update(zip(names, states, strict=True))

    def touch(self, names: Sequence[int]) -> None:
        pass


def _leading(blocks: dict[int, int], names: Sequence[int]) -> list[int]:
    states = []
    for name in names:
        if name not in blocks:
            break
        states.append(blocks[name])
    return states
