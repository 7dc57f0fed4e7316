"""Open bugs in the state of objects."""

import pytest

from stoker.protocol import stored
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


def first_use(top, made, use):
    return source(f"{top}\nIT = None", "", f"global IT\nif IT is None: IT = {made}\n{use}")


LOST = {
    "a subclass of a resource": first_use(
        "import threading\nclass Job(threading.Thread):\n    n = 0",
        "Job()",
        "IT.n += 1; return IT.n",
    ),
    "a module that is loaded by hand": first_use(
        "import types", "types.ModuleType('plugin')", "vars(IT)[x] = 1; return 'a' in vars(IT)"
    ),
    "a resource in a cached property": source(
        "import threading",
        "it = functools.cached_property(lambda self: threading.Thread(name='new'))",
        "if x == 'a': self.it.name = x\nreturn self.it.name",
    ),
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the table is looked for")
def test_a_row_of_a_table_that_is_loaded_on_first_use_stays_in_it(tmp_path):
    use = "if x == 'a': self.row = IT['7']\nreturn self.row is IT['7']"
    code = first_use("", "{str(n): {'stock': 5} for n in range(3000)}", use)
    steady, moved = with_and_without_a_restore(tmp_path, code)
    assert moved == steady


def answer(folder, code, state=None):
    write(folder, main=code)
    with nodes(1) as [node]:
        return node.run(folder, ["a"], state)[0][0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a log record cannot be saved")
def test_a_global_handler_may_keep_log_records(tmp_path):
    top = (
        "import logging\nRECENT = []\nclass Recent(logging.Handler):\n"
        "    def emit(self, record): RECENT.append(record)\nlogging.root.addHandler(Recent())"
    )
    assert answer(tmp_path, source(top, "", "logging.error(x); return x")) == "a"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the trial stops before it loads")
def test_an_upgrade_keeps_the_variables_that_init_loaded_after_an_effect(tmp_path):
    init = "def __init__(self): open('log', 'w'); mock.patch.dict(os.environ, A_KEY='k').start()"
    code = source("from unittest import mock", init, "return os.getenv('A_KEY')")
    assert answer(tmp_path, code, stored.encode({":init-1": True})) == "k"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like format 1")
def test_an_upgrade_gives_restore_its_own_bytes_whatever_they_are(tmp_path):
    body = (
        "def __init__(self): self.n = 0\ndef snapshot(self): return b''\n"
        "def restore(self, saved): self.n = 21"
    )
    assert answer(tmp_path, source("", body, "return self.n"), stored.encode({"n": "21"})) == 21


SHARED = """
import asyncio, io, stoker, time
app = stoker.App("a")
NOTES, OUT = [], io.StringIO()
def note(): time.sleep(0.2); NOTES.append("secret")

@app.stateful(shared=True)
class It:
    async def write(self) -> None: await asyncio.to_thread(note)
    async def read(self) -> list: return NOTES
    async def print(self) -> None: OUT.write('secret')
    async def printed(self) -> str: return OUT.getvalue()
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only tasks are checked")
async def test_a_shared_object_s_threads_can_leave_nothing_in_a_global(tmp_path):
    (path := tmp_path / "notes_app.py").write_text(SHARED)
    async with sandboxes(app=str(path)) as rig:
        rig.bind()
        await rig.call("It.write", {}, target=on(1))
        seen = await rig.call("It.read", {}, target=on(1, object_id="other"))
    assert value(seen) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is refused, but not undone")
async def test_a_shared_object_can_leave_nothing_in_a_library_s_object(tmp_path):
    (path := tmp_path / "notes_app.py").write_text(SHARED)
    async with sandboxes(app=str(path)) as rig:
        rig.bind()
        await rig.call("It.print", {}, target=on(1))
        seen = await rig.call("It.printed", {}, target=on(1, object_id="other"))
    assert value(seen) == ""


FOLDERS = """
import stoker, tempfile
app = stoker.App("a")
FOLDER = tempfile.mkdtemp(dir={parent!r})

@app.tool
def folder() -> str: return FOLDER
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is made before the fork")
async def test_tenants_do_not_share_a_temporary_folder_that_the_import_makes(tmp_path):
    (path := tmp_path / "folders_app.py").write_text(FOLDERS.format(parent=str(tmp_path)))
    async with sandboxes(app=str(path)) as rig:
        for tenant in "ab":
            rig.bind(session=tenant)
        found = [await rig.call("folder", {}, tenant=each, session=each) for each in "ab"]
    assert value(found[0]) != value(found[1])
