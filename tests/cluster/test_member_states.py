"""What `stoker ledger members` says of a member."""

from stoker.cluster.members import _state
from stoker.config import LedgerConfig, LedgerMember
from stoker.ledger.supervisor.shell import Supervisor


def test_a_member_is_running_only_once_its_etcd_has_answered(tmp_path):
    member = LedgerMember(
        name="a", client="127.0.0.1:1", peer="127.0.0.1:2", supervisor="127.0.0.1:3"
    )
    supervisor = Supervisor(LedgerConfig(members=[member]), member, tmp_path, None, 64)
    supervisor._log_known = supervisor._running = True
    assert _state(supervisor._report()) == "no log; starting"
    supervisor._served = True
    assert _state(supervisor._report()) == "no log; running"
