"""Open bugs in the state of objects."""

import pytest

from tests.sandbox.rig import on, sandboxes, value
from tests.workflow.processes import nodes, write
from tests.workflow.test_objects import source


def with_and_without_a_restore(folder, code, between=lambda: None):
    write(folder, main=code)
    with nodes(1) as [node]:
        [*_, steady], _ = node.run(folder, [*"ab"])
        [first], state = node.run(folder, ["a"])
        between()
        [moved], _ = node.run(folder, ["b"], state)
    refused = type(first) is str and first.startswith("BadRequest")
    return (None, None) if refused else (steady, moved)


LOST = {
    "a library's function": source(
        "import mimetypes",
        "",
        "if x == 'a': mimetypes.add_type('a/b', '.zz')\nreturn mimetypes.guess_type('f.zz')",
    ),
    "state in C": source(
        "import sqlite3\nDB = sqlite3.connect(':memory:'); DB.execute('create table t (x)')",
        "",
        "DB.execute('insert into t values (1)'); return DB.execute('select * from t').fetchall()",
    ),
    "a resource that nothing opens again": source(
        "LOG = None",
        "",
        "global LOG\nif x == 'a': LOG = open('main.py')\nreturn LOG is None",
    ),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore loses it, with no error")
@pytest.mark.parametrize("name", LOST)
def test_state_that_a_library_or_a_resource_keeps_is_saved_or_refused(tmp_path, name):
    steady, moved = with_and_without_a_restore(tmp_path, LOST[name])
    assert moved == steady


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is taken for a secret")
def test_text_that_was_read_from_a_file_on_first_use_stays_the_same(tmp_path):
    (path := tmp_path / "terms").write_text("the first terms")
    code = source("T = None", "", "global T\nif T is None: T = open('terms').read()\nreturn T")
    steady, moved = with_and_without_a_restore(tmp_path, code, lambda: path.write_text("changed"))
    assert moved == steady


SHARED = """
import asyncio, stoker, time
app = stoker.App("a")
NOTES = []
def note(): time.sleep(0.2); NOTES.append("secret")

@app.stateful(shared=True)
class It:
    async def write(self) -> None: await asyncio.to_thread(note)
    async def read(self) -> list: return NOTES
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only tasks are checked")
async def test_a_shared_object_s_threads_can_leave_nothing_in_a_global(tmp_path):
    (path := tmp_path / "notes_app.py").write_text(SHARED)
    async with sandboxes(app=str(path)) as rig:
        rig.bind()
        await rig.call("It.write", {}, target=on(1))
        seen = await rig.call("It.read", {}, target=on(1, object_id="other"))
    assert value(seen) == []
