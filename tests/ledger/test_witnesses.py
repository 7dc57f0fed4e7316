"""Which supervisors must answer before a member resumes, since they may keep a token of its."""

import shutil
import subprocess
import sys
from contextlib import nullcontext

import msgspec
import pytest

from stoker.cluster.configuration.layout import plan
from stoker.config import ClusterConfig
from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.supervisor import reports
from stoker.ledger.supervisor.admission import Log, StartMode, SupervisorReport
from stoker.ledger.supervisor.etcd_process import MemberSetting
from stoker.ledger.supervisor.folder import MemberFolder
from stoker.ledger.supervisor.shell import Supervisor
from stoker.ledger.supervisor.witnesses import WitnessedStop, Witnesses
from tests.needs import cannot_run


@pytest.mark.parametrize(
    ("count", "silent", "removed", "named", "resumes"),
    [
        (3, [], [], [1], True),
        (3, [2], [], [1], False),
        (3, [2], [2], [1], True),
        (3, [2], [2], [], True),
        (3, [2], [2], [2], False),
        (3, [1], [2], [], False),
        (5, [4], [], [3, 4], True),
        (5, [3, 4], [], [1, 2], False),
        (5, [3, 4], [4], [1, 2], True),
        (5, [3, 4], [4], [1, 4], False),
        (5, [2, 3, 4], [2, 3, 4], [1], True),
    ],
)
async def test_a_removed_member_may_stay_silent_unless_the_disk_names_it(
    tmp_path, monkeypatch, count, silent, removed, named, resumes
):
    (ledger,) = plan(ClusterConfig(app="unused", data=str(tmp_path)), members=count).ledgers
    names = [member.name for member in ledger.members]

    async def take_token(witness, tls, whose):
        return None if names.index(witness.name) in silent else ""

    monkeypatch.setattr(reports, "take_token", take_token)
    (folder := MemberFolder(tmp_path)).data.mkdir()
    file = folder.data / "stop"
    file.write_bytes(msgspec.json.encode(WitnessedStop("nonce", [names[n] for n in named])))
    witnesses = Witnesses(MemberSetting(ledger, ledger.members[0], folder, None))
    with nullcontext() if resumes else pytest.raises(LedgerUnavailable, match="does not answer"):
        await witnesses.dismiss(names[0], {names[n] for n in removed})
    assert file.exists() != resumes


@pytest.mark.parametrize("stops_again", [False, True])
async def test_no_majority_is_formed_without_a_member_that_has_just_left_a_new_token(
    tmp_path, monkeypatch, stops_again
):
    """It could resume on that token, and elect a leader with an old disk's vote."""
    (ledger,) = plan(ClusterConfig(app="unused", data=str(tmp_path)), members=3).ledgers
    a, b, c = ledger.members
    lagging, chosen = (Supervisor(ledger, each, tmp_path, None, 64) for each in (b, c))
    for supervisor, index in (lagging, 5), (chosen, 6):
        await supervisor._read_disk()
        supervisor._log = Log(1, index, 2, index, index)

    async def gather(*_):
        return {a.name: SupervisorReport(Log(1, 7, 2, 7, 7), True), b.name: lagging._report()}

    async def take_token(*_):
        lagging._proof = "digest" * stops_again
        await lagging._pass_proof_on()
        return ""

    async def leave_token(*_):
        return True

    for fake in gather, take_token, leave_token:
        monkeypatch.setattr(reports, fake.__name__, fake)
    assert (await chosen._decide_without_majority(None) is StartMode.RESUME) != stops_again


STOP_BESIDE_A_GREEDY_WRITER = """
import asyncio, contextlib, pathlib, sys
from stoker.cluster.configuration.layout import plan
from stoker.config import ClusterConfig
from stoker.ledger.supervisor.etcd_process import MemberSetting
from stoker.ledger.supervisor.folder import MemberFolder
from stoker.ledger.supervisor.witnesses import Witnesses

def fill(*_):
    with contextlib.suppress(OSError):
        filler.write(bytes(1 << 18))

(ledger,) = plan(ClusterConfig(app="unused", data=sys.argv[1]), members=1).ledgers
(folder := MemberFolder(pathlib.Path(sys.argv[1]))).data.mkdir()
witnesses = Witnesses(MemberSetting(ledger, ledger.members[0], folder, None))
witnesses.reserve_room()
filler = (folder.path / "filler").open("ab", 0)
sys.setprofile(fill)  # After every call, it takes whatever room has come free.
asyncio.run(witnesses.tell("digest"))
sys.setprofile(None)
print((folder.data / "stop").read_text())
"""


def test_no_other_writer_can_take_the_room_for_the_record_of_a_stop(tmp_path):
    mount = 'mount -t tmpfs -o size=256k none "$0" && exec "$@"'
    on_small_disk = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, tmp_path]
    if not shutil.which("unshare") or subprocess.call([*on_small_disk, "true"]):
        cannot_run("this user cannot have a mount of its own")
    script = sys.executable, "-c", STOP_BESIDE_A_GREEDY_WRITER, tmp_path
    record = subprocess.check_output([*on_small_disk, *script])
    assert msgspec.json.decode(record, type=WitnessedStop).nonce
