from unittest.mock import AsyncMock

import pytest

from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.supervisor.admission import Log
from stoker.ledger.supervisor.folder import MemberFolder
from stoker.ledger.wire import etcd_pb2 as pb
from tests.ledger.test_objections import first_of_three


@pytest.mark.parametrize("but", ["", "it is near", "it has no frames", "it cannot be spared"])
async def test_a_member_that_is_far_behind_gives_its_backlog_up(tmp_path, but):
    (folder := MemberFolder(tmp_path)).frames.mkdir()
    if but != "it has no frames":
        (folder.frames / "000000000001.frames").touch()
    (membership := AsyncMock()).ledger.statuses.return_value = []
    if but == "it cannot be spared":
        membership.check_spare.side_effect = LedgerUnavailable("no majority without it")
    (run := first_of_three(folder, membership)).log = Log(1, 1, 2, 5, 5)
    status = pb.StatusResponse(
        raft_index=150_000, raft_applied_index=5 + 99_000 * (but == "it is near")
    )
    assert await run._must_drop_backlog(status) is not bool(but)


@pytest.mark.parametrize("first_behind", [150_000, 99_000, 10])
async def test_two_that_are_far_behind_never_stop_together(tmp_path, first_behind):
    (folder := MemberFolder(tmp_path)).frames.mkdir()
    (folder.frames / "000000000001.frames").touch()
    statuses = [
        pb.StatusResponse(raft_index=200_000, raft_applied_index=200_000 - behind)
        for behind in (first_behind, 150_000, 0)
    ]
    (membership := AsyncMock()).ledger.statuses.return_value = statuses
    stop = []
    for position, status in enumerate(statuses):
        (run := first_of_three(folder, membership)).log = Log(1, 1, 2, 5, 5)
        run._member = run._ledger.members[position]
        stop.append(await run._must_drop_backlog(status))
    assert stop == [first_behind > 100_000, first_behind == 10, False]
