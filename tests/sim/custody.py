"""Watches every write to a ledger and every call to its blob store, from outside the hosts.

A blob must be confirmed before the ledger names it, and is never deleted while it is named, nor
named once it has been deleted. A history that breaks these rules may be replaced before anyone
reads it, and the store keeps deleted blobs for a while, so clients alone would seldom notice.
"""

import re
from collections import Counter
from dataclasses import replace

import msgspec

from stoker.ledger.interface import Put

_NAME = re.compile(r"\d+/[hd][0-9a-f]{8}\.\d+\.[0-9a-f.]+-\d+-[0-9a-f]{32}")


def _names_in(value):
    """Compressed bytes are not searched, since what is left of a name there may look like one."""
    if isinstance(value, list):
        return [name for each in value for name in _names_in(each)]
    return [value] if isinstance(value, str) and _NAME.fullmatch(value) else []


class Custody:
    def __init__(self, ledger, evidence):
        self.confirmed, self.deleted, self.named = set(), set(), Counter()
        self._evidence, self._store, self._apply = evidence, ledger.store, ledger.store.apply
        self._by_key, self._on_disks = {}, bool(ledger.disks)
        self.on_commit = lambda named, freed: None
        ledger.store.apply = self._applying

    def on_delete(self, names):
        self.deleted.update(names)
        self._evidence.expect("lost_blob", "deleted", [n for n in names if self.named[n]], [])

    def expect_stored(self, names):
        """Members' disks have a checker of their own."""
        lacking = [name for name in names if name not in self._store.blobs.items]
        self._evidence.expect("lost_blob", "not stored", [] if self._on_disks else lacking, [])

    def _applying(self, guards, writes, reads=()):
        outcome = self._apply(guards, writes, reads)
        for write in writes if outcome.ok else ():
            if isinstance(write, Put):
                self._name(write.key, _names_in(msgspec.msgpack.decode(write.value[1:])))
            else:
                for key in [key for key in self._by_key if write.start <= key < write.end]:
                    self._name(key, [])
        return outcome

    def _name(self, key, names):
        if names or key in self._by_key:
            self.on_commit(names, self._by_key.get(key, ()))
        self.named.subtract(self._by_key.pop(key, ()))
        if names:
            self._by_key[key] = names
            self.named.update(names)
            self._evidence.expect("early_name", key, sorted({*names} - self.confirmed), [])
            self._evidence.expect("lost_blob", key, sorted({*names} & self.deleted), [])
            self.expect_stored(names)


class WatchedBlobs:
    """One node's way to the store."""

    def __init__(self, blobs, custody):
        self._blobs, self._custody = blobs, custody

    def __getattr__(self, name):
        return getattr(self._blobs, name)

    async def put(self, blobs, *use_reserve):
        await self._blobs.put(blobs, *use_reserve)
        self._custody.confirmed.update(blobs)

    async def delete(self, names, check=None):
        """One with a check may name blobs that are in use again, so it is judged by its effect."""
        self._custody.on_delete([] if check else names)
        await self._blobs.delete(names, check)
        self._custody.expect_stored([name for name in names if self._custody.named[name]])


def watch_blobs(cluster, evidence):
    """Call it before the cluster starts. Returns a `Custody` for each ledger."""
    custodies, build = [Custody(ledger, evidence) for ledger in cluster.ledgers], cluster._build

    def watch(ledger, cell):
        ledger.blobs = WatchedBlobs(ledger.blobs, custodies[cell])
        return ledger

    def watched(ctx):
        watch(ctx.ledger, ctx.node.cell)
        return build(replace(ctx, open_ledger=lambda it: watch(ctx.open_ledger(it), it.cell)))

    cluster._build = watched
    return custodies
