"""Reads are current, without etcd's own linearizable reads."""

from functools import partial

import pytest

from stoker.config import LedgerConfig, LedgerMember
from stoker.ledger.checksums import seal
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import LedgerUnavailable, Put, Range
from stoker.ledger.retry import with_retries
from stoker.ledger.wire import etcd_pb2 as pb

HEADER = pb.Header(cluster_id=1, revision=9, raft_term=2)


class Member:
    """Takes writes through a log at revision 9, and answers reads from its own copy."""

    address = "member"

    def __init__(self, applied):
        self.applied, self.requests, self.leads = applied, [], False

    async def status(self, timeout_s):
        return pb.StatusResponse(header=pb.Header(member_id=1), leader=int(self.leads), raft_term=2)

    async def call(self, method, request, reply, timeout_s):
        if method == "KV/Range":  # It holds no term's mark.
            return reply()
        self.requests.append(request)
        answer = pb.TxnResponse(succeeded=True, header=HEADER)
        if all(op.HasField("range") for op in request.success):
            assert all(op.range.serializable for op in request.success)
            answer.header.revision = self.applied
        value = seal(b"k", b"%d" % answer.header.revision)
        for _ in request.success:
            answer.responses.add().range.kvs.add(key=b"k", value=value)
        return answer


def ledger_on(*applied):
    member = LedgerMember(
        name="", client="127.0.0.1:1", peer="127.0.0.1:1", supervisor="127.0.0.1:1"
    )
    ledger = EtcdLedger(LedgerConfig(members=[member] * len(applied)))
    ledger.channels = [*map(Member, applied)]
    return ledger


async def test_a_member_that_has_fallen_behind_is_passed_over():
    assert await ledger_on(8, 7, 9).read([Range.key(b"k")]) == [[(b"k", b"9")]]


async def goes_to_the_leader(ledger):
    await ledger.txn([], [])
    return ledger.channel.leads


async def test_a_leader_that_could_not_be_reached_at_first_is_found_later(until):
    ledger = ledger_on(9, 9, 9)
    await ledger.txn([], [])
    await ledger._survey
    ledger.channels[2].leads = True
    await until(partial(goes_to_the_leader, ledger))
    assert ledger.channel is ledger.channels[2]


async def test_a_leader_that_was_passed_over_is_returned_to(until):
    ledger = ledger_on(8, 9, 9)
    ledger.channels[0].leads = True
    await ledger.txn([], [])
    await ledger._survey
    assert await ledger.read([Range.key(b"k")]) == [[(b"k", b"9")]]
    await until(partial(goes_to_the_leader, ledger))


async def test_a_transaction_that_only_reads_goes_through_the_log():
    assert (await ledger_on(8).txn([], [], [Range.key(b"k")])).reads == [[(b"k", b"9")]]


async def test_a_lone_members_answer_counts_once_it_has_taken_another_entry():
    ledger = ledger_on(9)
    await ledger.txn([], [Put(b"k", b"v")])
    sent = [request.success[0].WhichOneof("request") for request in ledger.channel.requests]
    assert sent == ["put", "delete"]


async def test_a_member_without_a_majority_answers_no_read(trio):
    await trio.write(1)
    await with_retries(partial(trio.client.read, [Range.prefix(b"data/")]))
    trio.crash(*trio.members[1:])
    for _ in trio.members:
        with pytest.raises(LedgerUnavailable):
            await trio.client.read([Range.prefix(b"data/")])
