"""Holds each copy that a takeover goes on from to what the ledger has of its session."""

from contextlib import suppress
from dataclasses import replace
from unittest.mock import patch

import msgspec

from stoker.host.shards.contents import rebuilding
from stoker.host.shards.recovery import Replayer
from stoker.host.storage import chunks, packing
from stoker.host.storage.history import History
from stoker.host.storage.records import Record
from stoker.host.storage.slicing import finish


def essence(history, records=()):
    """A snapshot that a later one has replaced may or may not have been dropped yet."""
    history = packing.decode(packing.encode(history), History)
    for record in packing.decode(packing.encode(records), list[Record]):
        history.apply(record)
    for journal in history.journals.values():
        for entry in journal:
            entry.state = None
    return msgspec.structs.asdict(history) | {"size": 0}


def checking_copies(evidence):
    resume = Replayer._resume_warm

    def check(shard, id, copy, records):
        found = shard.backlog.sessions[id]
        store = shard.reader._ledger._ledger.store
        tail = packing.decode(packing.encode(found.tail), list[Record])
        inline = store.scan(chunks.chunks_of(shard.number, id))
        found = replace(found, tail=tail, chunks=inline, blobs=store.blobs.items)
        with suppress(LookupError):  # A newer owner has compacted it.
            stored = essence(finish(rebuilding(shard.number, id, found)))
            copied = essence(copy.history, records)
            evidence.expect("wrong_copy", id, [k for k in stored if stored[k] != copied[k]], [])

    def checked(self, shard, id):
        check(shard, id, *self._warm[shard][id])
        return resume(self, shard, id)

    return patch.object(Replayer, "_resume_warm", checked)
