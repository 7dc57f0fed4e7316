"""`stoker upgrade check` on backups of the recorded ledgers, and what a restore then does."""

import asyncio
import json
import subprocess
import sys

import pytest

from stoker import sim
from stoker.cluster.data import backup
from stoker.cluster.data.shape import SHAPE_KEY, Shape
from stoker.cluster.upgrade import check_backup
from stoker.ledger.memory import MemoryLedger
from stoker.protocol import stored
from stoker.workflow.tooling import Routine
from tests.formats import odd
from tests.formats.test_old_ledgers import BLOB, FOLDER, NUMBERS, restarted

APP = "tests.formats.app"
ENDING = "logged-cancelled"
"""It was recorded between its cancellation and its end."""


@pytest.fixture
def backup_of(tmp_path):
    def make(name, damaged=b"nothing"):
        ledger = MemoryLedger()
        for key, value in json.loads((FOLDER / name).read_text()).items():
            if key.startswith(BLOB):
                ledger.blobs.items[key.removeprefix(BLOB)] = bytes.fromhex(value)
                continue
            is_damaged = key.encode().startswith(damaged)
            ledger.items[key.encode()] = b"\x01\x01" if is_damaged else bytes.fromhex(value)
        ledger.items[SHAPE_KEY] = stored.encode(Shape(2, 1, 0))
        asyncio.run(backup.back_up([ledger], 2, tmp_path / "backup"))
        return tmp_path / "backup"

    return make


def reasons(path, app=APP):
    found = check_backup(path, app).would_park
    return {each.session: each.reason for each in found if each.session != ENDING}


def command(*args):
    line = [sys.executable, "-m", "stoker", "upgrade", "check", *args]
    return subprocess.run(line, capture_output=True, text=True, cwd=FOLDER.parents[1], check=False)


@pytest.mark.parametrize(("kind", "live"), [("ledger", 7), ("gateway", 1)])
@pytest.mark.parametrize("number", NUMBERS)
def test_sound_sessions_pass_and_no_tool_runs(backup_of, monkeypatch, number, kind, live):
    monkeypatch.delattr(Routine, "call")
    findings = check_backup(backup_of(f"{kind}-{number}.json"), APP)
    parks = [ENDING] if kind == "ledger" and number < 4 else []
    assert (findings.live, [each.session for each in findings.would_park]) == (live, parks)


def test_it_names_the_sessions_that_hosts_then_park_with_their_reasons(backup_of):
    async def upgraded():
        async with restarted("odd-2.json", odd.app) as client:
            for id, message in ("values", {}), ("loops", "last"), ("restarting", "bye"):
                await client.session(id).send(message)
            await asyncio.sleep(10)
            return {each.id: each.error.message for each in await client.list(state="parked")}

    foreseen = reasons(backup_of("odd-2.json"), "tests.formats.odd")
    assert foreseen.keys() == {"loops", "cancelled"}
    assert foreseen == sim.run(upgraded())


def test_it_opens_the_snapshots_of_live_agents(backup_of, monkeypatch):
    monkeypatch.setattr(Routine, "why_parked", lambda routine, state: routine.cls.__name__)
    found = reasons(backup_of("ledger-3.json"))
    assert found == dict.fromkeys(["folded-talker", "logged-talker"], "Shelf")


def test_a_session_that_cannot_be_read_is_listed(backup_of):
    found = reasons(backup_of("ledger-3.json", damaged=b"chunk/"))
    assert found.keys() == {"folded-talker", "folded-patient", "folded-asleep"}
    assert all("cannot be read" in reason for reason in found.values())


@pytest.mark.parametrize(
    ("old", "new", "said"),
    [
        ("", "", "1 of 7 live sessions would park."),
        ('App("formats")', 'App("formats", version="next")', "App(previous=[...])"),
        ('f"{stoker.random()', 'f"changed {stoker.random()', "folded-talker, logged-talker"),
    ],
)
def test_the_command(backup_of, tmp_path, old, new, said):
    (app := tmp_path / "app.py").write_text((FOLDER / "app.py").read_text().replace(old, new))
    done = command(backup_of("ledger-3.json"), app)
    assert said in done.stdout and done.returncode == 1, done


def test_the_command_prints_json_and_refuses_what_is_no_backup(backup_of):
    findings = json.loads(command(backup_of("odd-2.json"), "tests.formats.odd", "--json").stdout)
    assert (findings["live"], findings["would_park"][1]["agent"]) == (5, "loops")
    assert command(backup_of("gateway-3.json"), APP).returncode == 0
    assert "is not a Stoker backup" in command(FOLDER / "app.py", APP).stderr


def test_an_import_that_sandboxes_would_refuse_fails_the_check(backup_of, tmp_path):
    source = f"import socket\nfrom {APP} import app\nPAIR = socket.socketpair()"
    (app := tmp_path / "connected.py").write_text(source)
    done = command(str(backup_of("gateway-3.json")), str(app))
    assert done.returncode and "`restore`" in done.stderr
