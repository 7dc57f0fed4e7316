"""The log's commits, applied to a ledger, read back as exactly the records that were confirmed."""

import asyncio
from functools import partial
from itertools import pairwise
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stoker.containment import InternalErrors
from stoker.host.storage import chunks
from stoker.host.storage.committer import Committer
from stoker.host.storage.history import weight
from stoker.host.storage.log import ROOM_BYTES, SPILL_BYTES, BackgroundWrite, ShardLog
from stoker.host.storage.records import (
    Head,
    Posted,
    Rebound,
    Spilled,
    head_key,
    log_key,
    log_prefix,
)
from stoker.ledger.interface import Put, Range
from stoker.ledger.memory import MemoryLedger
from stoker.net.commit_tick import CommitTick
from stoker.protocol import stored
from stoker.protocol.bindings import Binding, binding_key

SIZES = [0, 10, SPILL_BYTES // 3, SPILL_BYTES - 100, SPILL_BYTES * 2]
SPILLED = []
ACTIONS = st.one_of(
    st.sampled_from(SIZES),
    st.sampled_from(["bind", "commit", "chore", "barrier", "takeover", "spill"]),
)


def take(ledger, head, confirmed):
    ledger.apply([], [Put(head_key(0), stored.encode(head))], [])
    log = ShardLog(0, head, lambda log: None)
    log.on_items = lambda items, _: confirmed.extend(items)
    log.unwritten = []
    log.on_large = log.unwritten.append
    return log


def spill(log):
    """The newest large record becomes durable."""
    if log.unwritten:
        newest = log.unwritten.pop()
        log.on_spilled(newest, (str(len(SPILLED)),), 1)
        SPILLED.append(newest.record)


def flush(ledger, log):
    while log.unwritten:
        spill(log)
    while log.pending:
        commit(ledger, log)


def read_back(ledger):
    return [
        (id, SPILLED[int(*it.blobs)] if type(it) is Spilled else it)
        for _, items in chunks.read_log(ledger.scan(Range.prefix(log_prefix(0))))
        for id, it in items
    ]


def append(log, item):
    log.append(item, weight(item[1]))


def commit(ledger, log):
    commit = log.next_commit()
    assert log.next_commit() is commit
    assert ledger.apply(commit.guards, commit.writes, []).ok
    assert not ledger.apply(commit.guards, commit.writes, []).ok, "a late copy must do nothing"
    log.committed()


@settings(max_examples=150, deadline=None, derandomize=True)
@given(st.lists(ACTIONS, max_size=40))
def test_the_log_reads_back_as_what_was_confirmed(actions):
    ledger, confirmed = MemoryLedger(), []
    log = take(ledger, Head(1, "a", 1), confirmed)
    for number, action in enumerate(actions):
        id = f"s{number}"
        if action == "commit":
            commit(ledger, log)
        elif action == "spill":
            spill(log)
        elif action == "takeover":
            log = take(ledger, log.head.taken_by("b"), confirmed)
        elif action == "bind":
            append(log, (id, Rebound(Binding(id, "box", "one", 1), "bound")))
        elif action == "chore":
            log.add_background_write(
                BackgroundWrite([Put(id.encode(), bytes(ROOM_BYTES))], ROOM_BYTES)
            )
        elif action == "barrier":
            item = (id, Posted("m", b""))
            append(log, item)

            def check(item=item):
                assert item in confirmed

            log.barrier(check)
        else:
            append(log, (id, Posted("m", Random(0).randbytes(action))))
    flush(ledger, log)
    assert read_back(ledger) == confirmed
    bound = sorted(binding_key(id) for id, record in confirmed if isinstance(record, Rebound))
    assert [key for key, _ in ledger.scan(Range.prefix(b"binding/"))] == bound


def test_a_shard_is_let_go_with_its_last_record_that_waits_for_no_blob():
    ledger, confirmed, left = MemoryLedger(), [], []
    log = take(ledger, Head(1, "a", 1), confirmed)
    for record in BACKLOGS["medium"]()[:25]:
        append(log, ("s", record))
    for record in Posted("1", b""), large(0), Posted("3", b""):
        append(log, ("cut", record))
    log.leave(lambda: left.append(len(confirmed)))
    owners = []
    while log.pending:
        commit(ledger, log)
        owners.append(log.head.owner)
    assert owners == ["a", "a", "a", ""]
    assert left == [26] and ("cut", Posted("1", b"")) in confirmed


def test_a_late_copy_does_nothing_even_once_its_log_key_is_trimmed():
    ledger, confirmed = MemoryLedger(), []
    log = take(ledger, Head(1, "a", 1), confirmed)
    append(log, ("s", Posted("m", b"1")))
    late = log.next_commit()
    commit(ledger, log)
    append(log, ("s", Posted("n", b"2")))
    log.add_background_write(BackgroundWrite([Range(log_prefix(0), log_key(0, late.seq + 1))], 0))
    commit(ledger, log)
    assert not ledger.scan(Range.key(log_key(0, late.seq)))
    assert not ledger.apply(late.guards, late.writes, []).ok


def large(seed):
    return Posted("large", Random(seed).randbytes(2 * SPILL_BYTES))


BACKLOGS = {
    "large": lambda: [large(0), Posted("m", b""), large(1)],
    "medium": lambda: [Posted("m", Random(n).randbytes(30_000)) for n in range(130)],
    "tiny": lambda: [Posted(str(n), b"") for n in range(5000)],
}


@pytest.mark.parametrize("sessions", [1, 5])
@pytest.mark.parametrize("kind", BACKLOGS)
def test_a_light_session_is_in_the_next_commit_whatever_others_have_waiting(kind, sessions):
    ledger, confirmed, passed = MemoryLedger(), [], []
    log, backlog = take(ledger, Head(1, "a", 1), confirmed), BACKLOGS[kind]()
    for number in range(sessions):
        for record in backlog:
            append(log, (f"heavy{number}", record))
    for number in range(10):
        append(log, item := ("light", Posted(str(number), b"1")))
        log.barrier(lambda: passed.append(True), "light")
        assert log.next_commit().size < 2 * ROOM_BYTES
        assert len(log.next_commit().batch.items) < 256
        commit(ledger, log)
        assert item in confirmed and len(passed) == number + 1
        assert log.pending is (kind != "large"), "a wait for blobs must cause no commits"
    flush(ledger, log)
    assert [record for id, record in confirmed if id == "heavy0"] == backlog


@settings(max_examples=150, deadline=None, derandomize=True)
@given(st.lists(st.tuples(st.sampled_from("abc"), ACTIONS, st.booleans()), max_size=40))
def test_each_session_keeps_its_order_and_its_barriers(actions):
    ledger, confirmed, sent, waiting = MemoryLedger(), [], [], []
    log = take(ledger, Head(1, "a", 1), confirmed)

    def of(id, items):
        return [item for item in items if item[0] == id]

    def check(id, count):
        waiting.pop()
        assert len(of(id, confirmed)) >= count

    for number, (id, action, has_room) in enumerate(actions):
        if action == "barrier":
            waiting.append(id)
            log.barrier(partial(check, id, len(of(id, sent))), id)
        elif action == "spill":
            spill(log)
        elif isinstance(action, str):
            log.next_commit(ROOM_BYTES * has_room)
            commit(ledger, log)
        else:
            sent.append((id, Posted(str(number), Random(0).randbytes(action))))
            append(log, sent[-1])
    flush(ledger, log)
    assert not waiting and all(of(id, confirmed) == of(id, sent) for id in "abc")
    assert read_back(ledger) == confirmed


@pytest.mark.parametrize(("shards", "records"), [(4, 30), (60, 2)])
async def test_shards_share_a_transactions_room(shards, records):
    ledger, confirmed, sizes, done = MemoryLedger(), [], [], asyncio.Event()

    def after_commit():
        sizes.append(ledger.used_bytes)
        for log in logs[2:4]:
            append(log, ("chatty", Posted("m", b"1")))
        if sum(id == "heavy" for id, _ in confirmed) == shards * records:
            done.set()

    committer, logs = (
        Committer(ledger, InternalErrors(), CommitTick(0.01), lambda: 0, after_commit),
        [],
    )
    for shard in range(shards):
        ledger.apply([], [Put(head_key(shard), stored.encode(Head(1, "a", 1)))])
        logs.append(ShardLog(shard, Head(1, "a", 1), committer.wake))
        logs[-1].on_items = lambda items, _: confirmed.extend(items)
        for record in BACKLOGS["medium"]()[:records]:
            append(logs[-1], ("heavy", record))
    running = asyncio.create_task(committer.run())
    await done.wait()
    running.cancel()
    assert len(sizes) < 30 and max(b - a for a, b in pairwise(sizes)) < 2.1 * ROOM_BYTES
