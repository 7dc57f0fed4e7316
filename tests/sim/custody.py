"""Watches every write to a ledger and every call to its blob store, from outside the hosts.

A blob must be confirmed before the ledger names it, and is never deleted while it is named, nor
named once it has been deleted. A history that breaks these rules may be replaced before anyone
reads it, and the store keeps deleted blobs for a while, so clients alone would seldom notice.

A session needs all the blobs of a checkpoint from the commit that keeps it to the one that moves or
drops it, and those of a pin until its call has an entry. They are read from the manifests, and not
taken from what a host says that it needs. For each, it must have a name of its own, which may be a
link. A name belongs to one session, and no tenant may have a name for another's body.
"""

import re
from collections import Counter
from dataclasses import replace

import msgspec

from stoker.blobs.names import body_of, session_mark
from stoker.host.storage import packing
from stoker.host.storage.records import (
    Finished,
    Item,
    Kept,
    Opened,
    Piece,
    Pinned,
    Purged,
    Restarted,
    outline,
    row_key,
)
from stoker.ledger.interface import Put
from stoker.protocol import stored
from stoker.protocol.outcomes import Entry, Saved, manifest_in
from stoker.workspace.layers import Layer

_NAME = re.compile(r"\d+/[hdk][0-9a-f]{8}\.\d+\.[0-9a-f._w]+-\d+-[0-9a-f]{32}")


def _names_in(value):
    """Compressed bytes are not searched, since what is left of a name there may look like one."""
    if isinstance(value, list):
        return [name for each in value for name in _names_in(each)]
    return [value] if isinstance(value, str) and _NAME.fullmatch(value) else []


def _mark_of(name):
    """That of the session whose name it is."""
    return name.partition("/")[2][1:9]


class Custody:
    def __init__(self, ledger, evidence):
        self.confirmed, self.deleted, self.named = set(), set(), Counter()
        self._evidence, self._store, self._apply = evidence, ledger.store, ledger.store.apply
        self._by_key, self._on_disks = {}, bool(ledger.disks)
        self.follows_the_log = False
        """Set it before any session opens, if the log is in the ledger and blobs are in memory."""
        self.kept = {}
        """The manifest and the bodies of each name and pin, by its session's row key and itself."""
        self._marks, self._tenants, self._follows = {}, {}, {}
        """The mark of each row key, the tenant of each mark, and what each name follows."""
        self.on_commit = lambda named, freed: None
        ledger.store.apply = self._applying

    def on_delete(self, names):
        self.deleted.update(names)
        self._evidence.expect("lost_blob", "deleted", [n for n in names if self.named[n]], [])

    def expect_kept(self, keys):
        own = {(_mark_of(it), body_of(it)) for it in self._store.blobs.items} if keys else ()
        for key in keys:
            mark, (_, bodies) = self._marks[key[0]], self.kept[key]
            lacking = [body for body in bodies if (mark, body) not in own]
            self._evidence.expect("lost_blob", f"kept as {key}", lacking, [])

    def expect_stored(self, names):
        """Members' disks have a checker of their own."""
        lacking = [name for name in names if name not in self._store.blobs.items]
        self._evidence.expect("lost_blob", "not stored", [] if self._on_disks else lacking, [])

    def _applying(self, guards, writes, reads=()):
        outcome = self._apply(guards, writes, reads)
        for write in writes if outcome.ok else ():
            if isinstance(write, Put):
                self._name(write.key, _names_in(msgspec.msgpack.decode(write.value[1:])))
                if write.key.startswith(b"log/") and self.follows_the_log:
                    self._read_log(int(write.key.split(b"/")[1]), write.value)
            else:
                for key in [key for key in self._by_key if write.start <= key < write.end]:
                    self._name(key, [])
                self._drop(key for key in self.kept if write.start <= key[0] < write.end)
        return outcome

    def _read_log(self, shard, value):
        for id, logged in packing.unpack(stored.decode(value, Piece).data, list[Item]):
            row, record = row_key(shard, id), outline(logged)
            pins = [key for key in self.kept if key[0] == row and type(key[1]) is tuple]
            match record:
                case Opened():
                    self._marks[row] = mark = session_mark(record.uid)
                    self._tenants[mark] = record.tenant
                case Entry():
                    self._read_entry(row, record)
                    self._drop(key for key in pins if key[1] == (record.agent, record.index))
                case Saved():
                    for key in [k for k, it in self._follows.items() if it[1] == record.base]:
                        self._keep(key, manifest_in(record.state_version), self._follows[key])
                case Kept() if record.base in ("", self._manifest_of((row, record.name))):
                    self._keep((row, record.name), record.manifest)
                case Pinned(files=files):
                    manifest = files.manifest or self._manifest_of((row, files.name))
                    self._keep((row, (record.agent, record.index)), manifest)
                case Restarted() | Finished():
                    path = getattr(record, "agent", "0")
                    self._drop(key for key in pins if f"{key[1][0]}.".startswith(f"{path}."))
                case Purged():
                    self._drop(key for key in self.kept if key[0] == row)

    def _read_entry(self, row, entry):
        if not (holds := entry.holds):
            return
        manifest, key = manifest_in(entry.state_version), (row, holds.follower)
        follows = key in self._follows and self._follows[key][0] == holds.object
        for file in holds.files:
            self._keep((row, file.name), file.manifest)
        if holds.checkpoint:
            self._keep((row, holds.checkpoint), manifest)
        if holds.follower and (follows or holds.follower == holds.checkpoint):
            self._keep(key, manifest, (holds.object, entry.state_version))

    def _manifest_of(self, key):
        return self.kept.get(key, ("",))[0]

    def _keep(self, key, root, follows=None):
        self._drop([key])
        if not root:
            return
        blobs = {body_of(name): data for name, data in self._store.blobs.items.items()}

        def needed(name, is_top=False):
            if name not in blobs:
                return [name]
            manifest = Layer.read(name, blobs[name]).manifest
            below = [it for each in manifest.below * is_top for it in needed(each)]
            return [name, *manifest.packs, *below]

        self.kept[key] = root, (bodies := needed(root, is_top=True))
        self._follows |= {key: follows} if follows else {}
        self.expect_kept([key])
        tenant = self._tenants[self._marks[key[0]]]
        foreign = [it for it in bodies if self._tenants.get(it[1:9], tenant) != tenant]
        self._evidence.expect("foreign_blob", key, foreign, [])

    def _drop(self, keys):
        for key in list(keys):
            self.kept.pop(key, None)
            self._follows.pop(key, None)

    def _name(self, key, names):
        if names or key in self._by_key:
            self.on_commit(names, self._by_key.get(key, ()))
        self.named.subtract(self._by_key.pop(key, ()))
        if names:
            self._by_key[key] = names
            self.named.update(names)
            if mark := self._marks.get(key):
                self._evidence.expect("shared_name", key, {*map(_mark_of, names)}, {mark})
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

    async def link(self, names):
        await self._blobs.link(names)
        self._custody.confirmed.update(names)

    async def delete(self, names, check=None):
        """One with a check may name blobs that are in use again, so it is judged by its effect."""
        self._custody.on_delete([] if check else names)
        await self._blobs.delete(names, check)
        self._custody.expect_stored([name for name in names if self._custody.named[name]])
        self._custody.expect_kept(self._custody.kept)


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
