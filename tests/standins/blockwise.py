"""The caches one block at a time and with no index, to check their segments against."""

from math import inf


class BlockCache:
    """Contexts and running requests are tuples of names. The cache is whatever they cover."""

    def __init__(self, capacity):
        self.capacity, self.reserved, self.uses = capacity, 0, 0
        self.running, self.contexts, self.ranks = [], {}, {}

    @property
    def pinned(self):
        return {name for path in self.running for name in path}

    @property
    def blocks(self):
        return self.pinned | {name for _, _, path in self.contexts.values() for name in path}

    def longest_prefix(self, names, count):
        blocks = self.blocks
        return tuple(name for name in names[:count] if name in blocks)

    def acquire(self, path, more, context, spare=0):
        if len(self.pinned | set(path)) + self.reserved + more + spare > self.capacity:
            return False
        self.running.append(path)
        if self.ranks.get(context) == -inf:
            del self.ranks[context]
        if context in self.contexts:
            old = self.contexts.pop(context)[2]
            if old != path and old[-1] not in self.contexts:
                self.keep(old[-1], -inf, old)
        return self.reserve(more)

    def reserve(self, more):
        if len(self.pinned) + self.reserved + more > self.capacity:
            return False
        self.reserved += more
        while len(self.blocks) + self.reserved > self.capacity:
            key = min(self.contexts, key=self.contexts.get)
            rank, used, path = self.contexts.pop(key)
            blocks = self.blocks
            if path[-1] not in blocks and len(path) > 1 and path[-2] not in blocks:
                self.contexts[key] = rank, used, path[:-1]
        return True

    def extend(self, path, names):
        self.running.remove(path)
        self.running.append(longer := (*path, *names))
        self.reserved -= len(names)
        return longer

    def finish(self, path, reserved, context, keep):
        self.running.remove(path)
        self.reserved -= reserved
        if keep:
            self.keep(context or keep[-1], self.ranks.get(context, inf), keep)

    def rank(self, context, rank):
        self.ranks[context] = rank
        if context in self.contexts:
            self.contexts[context] = rank, *self.contexts[context][1:]

    def keep(self, key, rank, path):
        self.uses += 1
        self.contexts[key] = rank, self.uses, path


class HostTier:
    """A list of names, the next to go first."""

    def __init__(self, capacity):
        self.capacity, self.blocks = capacity, []

    def read(self, names, start):
        """How many it has from `start` on."""
        end = start
        while end < len(names) and names[end] in self.blocks:
            end += 1
        self.touch(names[:end])
        return end - start

    def write(self, names):
        self.blocks = [name for name in self.blocks if name not in names] + list(reversed(names))
        del self.blocks[: max(0, len(self.blocks) - self.capacity)]

    def touch(self, names):
        self.write([name for name in names if name in self.blocks])
