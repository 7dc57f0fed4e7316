"""What `stoker ledger members` says of a member."""

from types import SimpleNamespace

import pytest

from stoker.blobs.interface import MemberState
from stoker.cluster.members import _state
from stoker.config import LedgerConfig, LedgerMember
from stoker.ledger.supervisor.folder import MemberFolder
from stoker.ledger.supervisor.links import Links
from stoker.ledger.supervisor.shell import Supervisor


def supervisor_in(folder):
    member = LedgerMember(
        name="a", client="127.0.0.1:1", peer="127.0.0.1:2", supervisor="127.0.0.1:3"
    )
    return Supervisor(LedgerConfig(members=[member]), member, folder, None, 64)


def test_a_member_is_running_only_once_its_etcd_has_answered_and_its_data_is_checked(tmp_path):
    supervisor = supervisor_in(tmp_path)
    supervisor._run = run = SimpleNamespace(
        log=None, served=False, checked=False, was_checked=False, links=Links(1)
    )
    assert _state(supervisor._report(), None) == "no log; starting"
    run.served = True
    assert _state(supervisor._report(), None) == "no log; starting"
    run.checked = True
    for rounds, lacking, state in [
        (0, 0, "catching up"),
        (1, 1200, "catching up, with 1,200 blobs to copy"),
        (1, 0, "running"),
    ]:
        blobs = MemberState("", 0, 0, 0, rounds, lacking, [], 0, 0)
        assert _state(supervisor._report(), blobs) == f"no log; {state}"


@pytest.mark.parametrize(
    ("wrong", "stopped", "kept"), [(False, True, True), (True, False, True), (True, True, False)]
)
async def test_a_member_that_is_stopped_for_its_data_has_no_proof_to_resume_on(
    tmp_path, monkeypatch, wrong, stopped, kept
):
    supervisor, log = supervisor_in(tmp_path), SimpleNamespace(member_id=1, index=9)
    monkeypatch.setattr(MemberFolder, "read_log", lambda _: log)
    ending = {"checked": False, "proven": True, "wrong": wrong, "stopped": stopped}
    await supervisor._keep_proof(
        SimpleNamespace(log=log, digest="whole", overruled=False, **ending)
    )
    assert bool(supervisor._proof) == kept
