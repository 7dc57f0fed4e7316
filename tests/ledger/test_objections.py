"""When the old majority's objections stop a member that was started alone."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock

import pytest

from stoker.config import LedgerConfig, LedgerMember
from stoker.ledger.supervisor import etcd_process
from stoker.ledger.supervisor.etcd_process import EtcdProcess, MemberSetting
from stoker.ledger.supervisor.folder import MemberFolder
from stoker.ledger.wire import etcd_pb2 as pb


def first_of_three(folder, membership=None):
    members = [
        LedgerMember(name=name, client="127.0.0.1:1", peer="127.0.0.1:2", supervisor="127.0.0.1:3")
        for name in "abc"
    ]
    setting = MemberSetting(LedgerConfig(members=members), members[0], folder, None)
    return EtcdProcess(setting, membership, None, 10)


@pytest.mark.parametrize("still_alone", [True, False])
async def test_a_rescuer_gives_way_only_while_it_is_the_one_voter(tmp_path, still_alone):
    folder = MemberFolder(tmp_path)
    folder.data.mkdir(parents=True, exist_ok=True)
    folder.amend_stamp(alone=True)
    run = first_of_three(folder)
    folder.amend_stamp(alone=still_alone)
    for name in "bc":
        run.hear_objection(name)
    assert run.overruled == run.stopped == still_alone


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
