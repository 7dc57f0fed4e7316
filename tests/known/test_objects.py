"""Open bugs in the state of objects."""

import asyncio

import pytest

from stoker.protocol import stored
from tests.sandbox.rig import on, sandboxes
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
    "a resource that a global object opens once": source(
        "class Store:\n    log = None\n    def start(self): self.log = open('main.py')\n"
        "IT = Store()",
        "",
        "if x == 'a': IT.start()\nreturn IT.log is None",
    ),
    "a header that is set in the call that makes a second client": source(
        "import httpx\nALL = {}\ndef client(name):\n"
        "    if name not in ALL: ALL[name] = httpx.Client()\n    return ALL[name]",
        "",
        "client(1)\nif x == 'a': client(2).headers['user'] = 'ann'\n"
        "return client(2).headers.get('user')",
    ),
    "a database's function": source(
        "import sqlite3\nDB = sqlite3.connect(':memory:')",
        "",
        "if x == 'a': DB.create_function('one', 0, lambda: 1)\n"
        "return list(DB.execute('select one()'))",
    ),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore loses it, with no error")
@pytest.mark.parametrize("name", LOST)
def test_state_that_a_library_or_a_resource_keeps_is_saved_or_refused(tmp_path, name):
    steady, moved = with_and_without_a_restore(tmp_path, LOST[name])
    assert moved == steady


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the trial stops between the two")
def test_an_upgrade_keeps_what_a_helper_of_init_loaded_after_a_process(tmp_path):
    load = "mock.patch.dict(os.environ, {}_KEY='k').start()".format
    init = f"def __init__(self): {load('A')}; os.system('true'); more()"
    top = f"from unittest import mock\ndef more(): {load('B')}"
    write(tmp_path, main=source(top, init, "return os.getenv('B_KEY')"))
    with nodes(1) as [node]:
        assert node.run(tmp_path, ["a"], stored.encode({":init-1": True}), rules=2)[0] == ["k"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is taken for a secret")
def test_text_with_a_code_that_was_read_from_a_file_on_first_use_stays_the_same(tmp_path):
    (path := tmp_path / "terms").write_text("the terms of contract AB12345")
    code = source("T = None", "", "global T\nif T is None: T = open('terms').read()\nreturn T")
    steady, moved = with_and_without_a_restore(tmp_path, code, lambda: path.write_text("changed"))
    assert moved == steady


SHARED = """
import asyncio, functools, stoker
app = stoker.App("shared")
TABLE = [{"price": 100} for _ in range(5000)]

@functools.cache
def reached(point): return asyncio.Event()

@app.stateful(shared=True)
class Cart:
    async def preview(self) -> None:
        await reached("begun").wait()
        row = TABLE[0]
        row["price"] = 1
        reached("changed").set()
        await reached("read").wait()
        row["price"] = 100
        reached("undone").set()
    async def buy(self) -> int:
        reached("begun").set()
        await reached("changed").wait()
        price = TABLE[0]["price"]
        reached("read").set()
        await reached("undone").wait()
        return price
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a step skips a large table")
async def test_a_shared_object_does_not_see_a_passing_change_to_a_large_table(tmp_path):
    (path := tmp_path / "shared_app.py").write_text(SHARED)
    async with sandboxes(app=str(path)) as rig:
        rig.bind()
        calls = [
            rig.call(f"Cart.{name}", target=on(1, object_id=name)) for name in ("preview", "buy")
        ]
        bought = (await asyncio.gather(*calls))[1]
    assert bought.value != b"1"
