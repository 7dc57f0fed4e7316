"""Which supervisors must answer before a member resumes, since they may keep a token of its."""

from contextlib import nullcontext

import msgspec
import pytest

from stoker.cluster.configuration.layout import plan
from stoker.config import ClusterConfig
from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.supervisor import reports
from stoker.ledger.supervisor.folder import Folder
from stoker.ledger.supervisor.tending import Setting
from stoker.ledger.supervisor.witnesses import Stop, Witnesses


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
    (folder := Folder(tmp_path)).data.mkdir()
    file = folder.data / "stop"
    file.write_bytes(msgspec.json.encode(Stop("nonce", [names[n] for n in named])))
    witnesses = Witnesses(Setting(ledger, ledger.members[0], folder, None))
    with nullcontext() if resumes else pytest.raises(LedgerUnavailable, match="does not answer"):
        await witnesses.dismiss(names[0], {names[n] for n in removed})
    assert file.exists() != resumes


@pytest.mark.parametrize("event", [None, "log changes", "taken back"])
async def test_a_supervisor_vouches_once_for_the_log_that_it_saw(tmp_path, event):
    (ledger,) = plan(ClusterConfig(app="unused", data=str(tmp_path)), members=5).ledgers
    me, folder = ledger.members[0], Folder(tmp_path)
    (segment := folder.data / "member/wal/0-0.wal").parent.mkdir(parents=True)
    segment.write_bytes(b"entries")
    witnesses = Witnesses(Setting(ledger, me, folder, None))
    witnesses.keep(await witnesses._digest())
    if event == "log changes":
        segment.write_bytes(b"entry")
    async with reports.serving(me, None, lambda: None, lambda: None, lambda: witnesses.own):
        assert not await reports.leave_token(me, None, ledger.members[1].name, "another's")
        if event == "taken back":
            await reports.take_token(me, None, reports.EVERYONE)
    assert await witnesses.vouch_for_itself() == (event is None)
    assert not await witnesses.vouch_for_itself()


async def test_a_start_with_no_majority_needs_every_supervisors_token(tmp_path, monkeypatch):
    (ledger,) = plan(ClusterConfig(app="unused", data=str(tmp_path)), members=5).ledgers

    async def take_token(witness, tls, whose):
        return None if witness == ledger.members[-1] else ""

    monkeypatch.setattr(reports, "take_token", take_token)
    witnesses = Witnesses(Setting(ledger, ledger.members[0], Folder(tmp_path), None))
    with pytest.raises(LedgerUnavailable):
        await witnesses.dismiss(reports.EVERYONE)
