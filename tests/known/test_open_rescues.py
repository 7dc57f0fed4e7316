"""Open bugs of members that return after a rescue."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock

import pytest

from stoker.ledger.supervisor import etcd_process
from stoker.ledger.supervisor.folder import MemberFolder
from stoker.ledger.wire import etcd_pb2 as pb
from tests.ledger.test_objections import first_of_three


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="growth is dated when it is seen")
async def test_what_a_member_committed_before_a_long_freeze_is_not_recent(tmp_path, monkeypatch):
    async def statuses():
        yield pb.StatusResponse(raft_index=1)
        before_the_freeze = pb.StatusResponse(raft_index=2)
        await asyncio.sleep(1.1)
        yield before_the_freeze

    monkeypatch.setattr(etcd_process, "_LATELY_S", 1.0)
    membership = AsyncMock()
    membership.own.status = statuses().__anext__
    run = first_of_three(MemberFolder(tmp_path), membership)
    run._label = AsyncMock(return_value=False)
    with suppress(StopAsyncIteration):
        await run._tend(None, None)
    assert not run.committing
