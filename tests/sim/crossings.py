"""Watches every write to every cell's ledger, and checks what a move must preserve.

It knows only the keys and the fields of a head, and nothing of the code that moves shards.
"""

import re

from stoker.host.storage.records import Head
from stoker.protocol import stored
from stoker.protocol.sharding import shard_of

_OF_A_SHARD = re.compile(rb"(?!head/|bill/)\w+/(\d{4})/")
_STEPS = {
    ("open", "open"), ("open", "sealed"), ("sealed", "gone"), ("gone", "importing"),
    ("importing", "open"), ("importing", "gone"),
}  # fmt: skip
UPTIME_SLACK_S = 5.0


class Crossings:
    def __init__(self, cluster, founders, evidence):
        self._stores = [ledger.store for ledger in cluster.ledgers]
        self._shards, self._founders = cluster.config.shards, founders
        self._expect, self._now = evidence.expect, evidence.now
        self._counters = cluster.ledgers[0].counters
        self.on_step = lambda cell, step: None
        self.is_copy = lambda cell, write: False
        self._sealed = {}
        """For each shard that is open nowhere: its head, keys and uptime at the seal, and when."""
        for cell, store in enumerate(self._stores):
            store.apply = self._watching(cell, store.apply)

    def head(self, cell, shard):
        if value := self._stores[cell].items.get(b"head/%04d" % shard):
            return stored.decode(value, Head)
        return Head(0, "", 0, state="open" if shard % self._founders == cell else "gone")

    def states(self, shard):
        return [self.head(cell, shard).state for cell in range(len(self._stores))]

    def _keys(self, cell, shard):
        items = self._stores[cell].items.items()
        return {k: v for k, v in items if (it := _OF_A_SHARD.match(k)) and int(it[1]) == shard}

    def _uptime_s(self, cell, head):
        value = self._stores[cell].items.get(b"uptime")
        return head.uptime_s + (stored.decode(value, float) if value else 0.0)

    def _watching(self, cell, apply):
        def applying(guards, writes, reads=()):
            keys = [write[0] for write in writes]
            moved = [int(key[5:]) for key in keys if key.startswith(b"head/")]
            touched = {int(it[1]) for key in keys if (it := _OF_A_SHARD.match(key))}
            before = {shard: self.head(cell, shard) for shard in (*moved, *touched)}
            is_sealed = any(head.state == "sealed" for head in before.values())
            adds_nothing = is_sealed and all(self.is_copy(cell, write) for write in writes)
            outcome = apply(guards, writes, reads)
            for shard in touched.difference(moved) if outcome.ok else ():
                late = before[shard].state in ("sealed", "gone") and not adds_nothing
                late |= not any(key == b"head/%04d" % shard for key, _ in guards)
                self._expect("unfenced_write", f"shard {shard} in cell {cell}", late, False)
            for shard in moved if outcome.ok else ():
                self._on_head(cell, shard, before[shard], self.head(cell, shard))
            return outcome

        return applying

    def _on_head(self, cell, shard, old, new):
        step, label = (old.state, new.state), f"shard {shard} in cell {cell}, {old} to {new}"
        self._expect("wrong_step", label, step in _STEPS and new.seq > old.seq, True)
        self._expect("two_cells", label, self.states(shard).count("open") <= 1, True)
        if old.state != new.state:
            self.on_step(cell, step)
        if step == ("open", "sealed"):
            uptime_s = self._uptime_s(cell, new)
            self._sealed[shard] = new, self._keys(cell, shard), uptime_s, self._now()
            keys = (k for k in self._stores[cell].items if k.startswith((b"binding/", b"revoked/")))
            live = [k for k in keys if shard_of(k.decode().split("/")[-1], self._shards) == shard]
            self._expect("bound_at_seal", label, live, [])
        elif step == ("importing", "open"):
            self._on_opened(cell, shard, new, label)
            self._counters["shards_returned" if old.epoch else "shards_arrived"] += 1
        elif new.state == "gone":
            self._expect("leak", label, self._keys(cell, shard), {})
            self._expect("lost_keys", label, old in self._sealed.get(shard, ()), False)

    def _on_opened(self, cell, shard, new, label):
        if shard not in self._sealed:
            return self._expect("two_cells", label, "no seal", "a seal")
        sealed, keys, uptime_s, at_s = self._sealed.pop(shard)
        self._expect("lost_keys", label, self._keys(cell, shard), keys)
        carried = sealed.cell, sealed.billed, new.epoch > sealed.epoch and new.seq > sealed.seq
        self._expect("wrong_step", label, carried, (cell, new.billed, True))
        aged_s, took_s = self._uptime_s(cell, new) - uptime_s, self._now() - at_s
        self._expect("uptime_jumps", label, abs(aged_s) < took_s + UPTIME_SLACK_S, True)
