"""What `stoker ledger members` says of a member."""

from types import SimpleNamespace

from stoker.cluster.members import _state
from stoker.config import LedgerConfig, LedgerMember
from stoker.ledger.supervisor.links import Links
from stoker.ledger.supervisor.shell import Supervisor


def test_a_member_is_running_only_once_its_etcd_has_answered_and_its_data_is_checked(tmp_path):
    member = LedgerMember(
        name="a", client="127.0.0.1:1", peer="127.0.0.1:2", supervisor="127.0.0.1:3"
    )
    supervisor = Supervisor(LedgerConfig(members=[member]), member, tmp_path, None, 64)
    supervisor._run = run = SimpleNamespace(log=None, served=False, checked=False, links=Links(1))
    assert _state(supervisor._report()) == "no log; starting"
    run.served = True
    assert _state(supervisor._report()) == "no log; starting"
    run.checked = True
    assert _state(supervisor._report()) == "no log; running"
