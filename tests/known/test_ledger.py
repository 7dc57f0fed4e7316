"""Bugs of the ledger that are still open."""

import asyncio
import re
from contextlib import suppress
from functools import partial
from unittest.mock import AsyncMock

import pytest

from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.retry import with_retries
from stoker.ledger.supervisor import reports
from stoker.ledger.supervisor.folder import MemberFolder
from stoker.ledger.wire import etcd_pb2 as pb
from tests.ledger import conftest as ledger_fixtures
from tests.ledger.test_objections import first_of_three

make_members, trio = ledger_fixtures.make_members, ledger_fixtures.trio


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="nobody saw the member stop, so its disk cannot be told from an old one",
)
async def test_two_of_three_carry_on_after_one_of_them_loses_power(trio, until):
    _, crashed, away = trio.members
    trio.crash(away)
    await trio.write(5)
    trio.crash(crashed)
    await assert_commits_after_starting(trio, until, crashed)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a stop has one set of witnesses, the first members in the file, and that one is down",
)
async def test_a_stopped_member_resumes_beside_either_of_the_others(trio, until):
    stopped, witness, _ = trio.members
    await trio.stop(stopped)
    trio.crash(witness)
    await assert_commits_after_starting(trio, until, stopped)


async def assert_commits_after_starting(trio, until, name, patience_s=3):
    trio.start(name)

    async def decided():
        report = (await trio.reports())[name]
        return report and (report.running or report.waiting)

    await until(decided)
    await assert_commits(trio, patience_s)


async def assert_commits(trio, patience_s):
    done = None
    with suppress(LedgerUnavailable):
        done = await with_retries(partial(trio.client.txn, [], []), patience_s)
    assert done


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="etcd takes entries however few it has applied"
)
async def test_a_member_that_cannot_apply_its_log_holds_a_bounded_backlog(trio, until):
    """A starved member's compaction holds the lock that applying needs. Here one sync of its data
    file does. The bound is the 5,000 entries that etcd keeps in memory anyway."""
    await until(trio.stamped)
    name = next(each.name for each in (await trio.client.health()).members if not each.leader)
    address = trio.config.ledgers[0].members[trio.members.index(name)].client
    stall = "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=600s"
    where = "-P", trio.data / name / "etcd/member/snap/db", "-p", str(trio.pids(name)[1])
    tracer = await asyncio.create_subprocess_exec(
        "strace", "-f", "-o", "/dev/null", *stall, *where, stderr=asyncio.subprocess.PIPE
    )
    try:
        await tracer.stderr.readuntil(b"attached")
        await asyncio.gather(*(trio.write(120) for _ in range(50)))
        metrics = await reports.fetch(address, "/metrics", None)
    finally:
        tracer.kill()
        await tracer.communicate()
    counts = dict(re.findall(rb"(?m)^etcd_server_proposals_(\w+)_total (\S+)$", metrics))
    assert float(counts[b"committed"]) - float(counts[b"applied"]) <= 5000


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it may hold what a cut-off majority confirmed"
)
async def test_what_a_member_committed_before_a_short_freeze_does_not_outlive_a_rescue(tmp_path):
    async def statuses():
        yield pb.StatusResponse(raft_index=1)
        before_the_freeze = pb.StatusResponse(raft_index=2)
        await asyncio.sleep(0.1)
        yield before_the_freeze

    membership = AsyncMock()
    membership.own.status = statuses().__anext__
    run = first_of_three(MemberFolder(tmp_path), membership)
    run._label = AsyncMock(return_value=False)
    with suppress(StopAsyncIteration):
        await run._tend(None, None)
    assert not run.committing
