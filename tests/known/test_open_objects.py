"""Open bugs of objects and values."""

import subprocess
import tempfile
from contextlib import suppress

import pytest

from stoker.errors import BadRequest
from stoker.workflow.objects.lifecycle import Lifecycle
from tests.sandbox.rig import on, sandboxes, value
from tests.workflow.objects import finish
from tests.workflow.test_exact_snapshots import Box


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


REMEMBERS = """import mimetypes, stoker
app = stoker.App("remembers")
@app.stateful
class Types:
    def learn(self) -> None: mimetypes.add_type("text/odd", ".odd-one")
    def ask(self) -> str | None: return mimetypes.guess_type("a.odd-one")[0]
"""


@open_bug("a library's private state ends with each call of a plain class")
async def test_what_a_library_remembers_lasts_or_is_refused(tmp_path):
    (tmp_path / "remembers.py").write_text(REMEMBERS)
    async with sandboxes(app=str(tmp_path / "remembers.py")) as rig:
        rig.bind()
        first = await rig.call("Types.learn", target=on(0))
        second = await rig.call("Types.ask", target=on(1, first))
    assert not first.state or value(second) == "text/odd"


@open_bug("only mktemp's default name is recognised")
def test_a_temporary_path_with_a_name_of_its_own_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    held = finish((lifecycle := Lifecycle(Box)).open(None, dict))
    held.instance.it = subprocess.check_output(["mktemp", tmp_path / "job.XXXXXX"], text=True)
    with suppress(BadRequest):
        assert not finish(lifecycle.snapshot(held))
