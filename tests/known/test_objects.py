"""Open bugs in the state of objects."""

import pytest

from stoker.protocol import stored
from stoker.protocol.outcomes import Retry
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
    "a resource that nothing opens again": source(
        "LOG = None",
        "",
        "global LOG\nif x == 'a': LOG = open('main.py')\nreturn LOG is None",
    ),
    "a client's login": source(
        "import httpx\nAPI = httpx.Client()",
        "",
        "if x == 'a': API.auth = ('ann', 'pw')\nreturn API.auth is None",
    ),
    "a header that is set in the call that makes the client": source(
        "import httpx\nC = None\ndef client():\n    global C\n"
        "    if C is None or C.is_closed: C = httpx.Client()\n    return C",
        "",
        "if x == 'a': client().headers['user'] = 'ann'\nreturn client().headers.get('user')",
    ),
    "the rows behind a cursor": source(
        "import sqlite3\nC = sqlite3.connect(':memory:', isolation_level=None).cursor()\n"
        "C.execute('create table t(x)')",
        "",
        "C.execute('insert into t values (?)', [x])\nreturn list(C.execute('select * from t'))",
    ),
    "a database's setting": source(
        "import sqlite3\nDB = sqlite3.connect(':memory:')",
        "",
        "if x == 'a': DB.execute('pragma foreign_keys = on')\n"
        "return list(DB.execute('pragma foreign_keys'))",
    ),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore loses it, with no error")
@pytest.mark.parametrize("name", LOST)
def test_state_that_a_library_or_a_resource_keeps_is_saved_or_refused(tmp_path, name):
    steady, moved = with_and_without_a_restore(tmp_path, LOST[name])
    assert moved == steady


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the trial stops between the two")
def test_an_upgrade_keeps_what_init_loaded_both_before_and_after_it_started_a_process(tmp_path):
    load = "mock.patch.dict(os.environ, {}_KEY='k').start()".format
    init = f"def __init__(self): {load('A')}; os.system('true'); {load('B')}"
    write(tmp_path, main=source("from unittest import mock", init, "return os.getenv('B_KEY')"))
    with nodes(1) as [node]:
        assert node.run(tmp_path, ["a"], stored.encode({":init-1": True}), rules=2)[0] == ["k"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is taken for a secret")
def test_text_that_was_read_from_a_file_on_first_use_stays_the_same(tmp_path):
    (path := tmp_path / "terms").write_text("the first terms")
    code = source("T = None", "", "global T\nif T is None: T = open('terms').read()\nreturn T")
    steady, moved = with_and_without_a_restore(tmp_path, code, lambda: path.write_text("changed"))
    assert moved == steady


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the trial stops at the file")
def test_an_upgrade_gives_restore_its_own_bytes_even_if_it_writes_a_file(tmp_path):
    body = (
        "def __init__(self): self.n = 0\ndef snapshot(self): return stored.encode({'n': '21'})\n"
        "def restore(self, saved): open('file', 'w').close(); self.n = 21"
    )
    write(tmp_path, main=source("from stoker.protocol import stored", body, "return self.n"))
    with nodes(1) as [node]:
        assert node.run(tmp_path, ["a"], stored.encode({"n": "21"}), rules=1)[0] == [21]


REFUSED = {
    "an attribute with the name of a library's": source(
        "import httpx\nC = None\ndef client():\n    global C\n    if C is None:\n"
        "        C = httpx.Client(transport=httpx.MockTransport(lambda _: httpx.Response(200)))\n"
        "    return C",
        "def __init__(self): self._state = 0",
        "self._state += 1\nclient().get('http://localhost/')\nreturn 1",
    ),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="watching the resource breaks it")
@pytest.mark.parametrize("name", REFUSED)
def test_a_class_that_changes_nothing_inside_its_resource_works(tmp_path, name):
    write(tmp_path, main=REFUSED[name])
    with nodes(1) as [node]:
        assert node.run(tmp_path, ["a"])[0] == [1]


SHARED = """
import asyncio, csv, os, threading, stoker

app = stoker.App("shared")
PLANS, _client = {"free": {"credits": 10}}, None

@app.stateful(shared=True)
class Account:
    def __init__(self): self.plan, self.token = PLANS["free"], None
    async def log_in(self, token: str) -> None: self.token = token
    async def is_free(self) -> bool: return self.plan is PLANS["free"]
    async def who(self) -> str:
        global _client
        name = self.token
        if _client is None: _client = threading.Thread(name=name)
        return _client.name
    async def umask(self, new: int) -> int: return os.umask(new)
    async def field_size_limit(self, new: int) -> int: return csv.field_size_limit(new)
    async def comparisons(self, waits: int) -> int:
        import sys
        seen = []
        sys.setprofile(lambda frame, *_: seen.append(frame.f_code.co_name))
        for _ in range(waits): await asyncio.sleep(0)
        sys.setprofile(None)
        return seen.count("changes_in")
"""


@pytest.fixture
def app(tmp_path):
    (path := tmp_path / "shared_app.py").write_text(SHARED)
    return str(path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client is taken for everyone's")
async def test_a_shared_object_does_not_get_a_client_with_its_neighbours_token(app):
    async with sandboxes(app=app) as rig:
        rig.bind()
        for name in "ann", "bob":
            first = await rig.call("Account.log_in", {"token": name}, target=on(1, object_id=name))
            for order in range(2, 5):
                target = on(order, first, object_id=name, send_state=True)
                who = await rig.call("Account.who", {}, target=target)
                if who.retry is not Retry.FREE:
                    break
    assert value(who) == "bob"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the global's record is copied")
async def test_a_restored_shared_object_still_names_a_globals_record(app):
    async with sandboxes(app=app) as rig:
        rig.bind()
        first = await rig.call("Account.is_free", {}, target=on(1))
    async with sandboxes(app=app) as rig:
        rig.bind()
        again = await rig.call("Account.is_free", {}, target=on(2, first, send_state=True))
    assert [value(first), value(again)] == [True, True]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each step compares them twice")
async def test_a_shared_object_does_not_compare_the_globals_at_each_await(app):
    async with sandboxes(app=app) as rig:
        rig.bind()
        count = await rig.call("Account.comparisons", {"waits": 50}, target=on(1))
    assert value(count) < 50


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the setting is not watched")
@pytest.mark.parametrize("setting", ["umask", "field_size_limit"])
async def test_a_shared_object_does_not_get_its_neighbours_setting(app, setting):
    async with sandboxes(app=app) as rig:
        rig.bind()
        for name in "ann", "bob":
            for order in range(1, 4):
                target = on(order, object_id=name)
                old = await rig.call(f"Account.{setting}", {"new": 0o27}, target=target)
                if old.retry is not Retry.FREE:
                    break
    assert value(old) != 0o27


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rows go by the old name")
def test_a_deploy_that_renames_a_databases_global_keeps_its_rows_or_refuses(tmp_path):
    code = source(
        "import sqlite3\nDB = sqlite3.connect(':memory:', isolation_level=None)\n"
        "DB.execute('create table t(x)')",
        "",
        "DB.execute('insert into t values (?)', [x])\nreturn list(DB.execute('select * from t'))",
    )
    steady, moved = with_and_without_a_restore(
        tmp_path, code, lambda: write(tmp_path, main=code.replace("DB", "NOTES"))
    )
    assert moved == steady or str(moved).startswith("BadRequest")
