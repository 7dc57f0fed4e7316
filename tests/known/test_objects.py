"""Open bugs in the state of objects."""

import pytest

from stoker.protocol import stored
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
