"""Watches every write to a ledger and every call to its blob store, from outside the hosts.

A blob must be confirmed before the ledger names it, and is never deleted while it is named, nor
named once it has been deleted. A history that breaks these rules may be replaced before anyone
reads it, and the store keeps deleted blobs for a while, so clients alone would seldom notice.

A checkpoint names all its blobs from the commit that keeps it to the one that drops it or deletes
its session. Those are read from its manifests, and not taken from what a host says that it needs.
"""

import re
from collections import Counter
from dataclasses import replace

import msgspec

from stoker.host.storage import packing
from stoker.host.storage.records import Item, Kept, Piece, Purged, outline, row_key
from stoker.ledger.interface import Put
from stoker.protocol import stored
from stoker.protocol.outcomes import Entry, manifest_in
from stoker.workspace.layers import Layer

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
        self.kept, self.has_layers = {}, False
        """The blobs of each checkpoint, by its session's row key and its name."""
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
                if self.has_layers and write.key.startswith(b"log/") and not self._on_disks:
                    self._read_log(int(write.key.split(b"/")[1]), write.value)
            else:
                for key in [key for key in self._by_key if write.start <= key < write.end]:
                    self._name(key, [])
                self._drop(key for key in self.kept if write.start <= key[0] < write.end)
        return outcome

    def _read_log(self, shard, value):
        for id, logged in packing.unpack(stored.decode(value, Piece).data, list[Item]):
            row, record = row_key(shard, id), outline(logged)
            if type(record) is Entry and record.holds and record.holds.checkpoint:
                names = self._blobs_of(shard, manifest_in(record.state_version))
                self.kept[row, record.holds.checkpoint] = names
                self.named.update(names)
                self._evidence.expect("lost_blob", "kept", sorted({*names} & self.deleted), [])
                self.expect_stored(names)
            elif type(record) is Kept:
                self._drop({(row, record.name)} & self.kept.keys())
            elif type(record) is Purged:
                self._drop(key for key in self.kept if key[0] == row)

    def _blobs_of(self, shard, root):
        def read(name):
            return Layer.read(name, self._store.blobs.items[f"{shard}/{name}"]).manifest

        manifests = [*read(root).below, root]
        return [f"{shard}/{name}" for each in manifests for name in (each, *read(each).packs)]

    def _drop(self, keys):
        for key in list(keys):
            self.named.subtract(self.kept.pop(key))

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
        self._custody.has_layers |= any("/d" in name for name in blobs)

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
