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
    membership = AsyncMock()
    if but == "it cannot be spared":
        membership.check_spare.side_effect = LedgerUnavailable("no majority without it")
    (run := first_of_three(folder, membership)).log = Log(1, 1, 2, 5, 5)
    status = pb.StatusResponse(
        raft_index=150_000, raft_applied_index=5 + 99_000 * (but == "it is near")
    )
    assert await run._must_drop_backlog(status) is not bool(but)
