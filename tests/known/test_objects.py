"""Open bugs in the state of objects."""

import pytest

from tests.workflow.processes import nodes, write
from tests.workflow.test_inside_resources import SITE, store
from tests.workflow.test_objects import source
from tests.workflow.test_shared_objects import price_beside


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
    "a server's cookie in a client that is made on first use": source(
        SITE + "API = None",
        "",
        "global API\nif API is None: API = client()\nif x == 'a': visit('ann')\nreturn visit()",
    ),
    "a resource that is used through another name for a global object": store(
        "it = IT\nif x == 'a': it.start()\nreturn it.log is None"
    ),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore loses it, with no error")
@pytest.mark.parametrize("name", LOST)
def test_state_that_a_library_or_a_resource_keeps_is_saved_or_refused(tmp_path, name):
    steady, moved = with_and_without_a_restore(tmp_path, LOST[name])
    assert moved == steady


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is taken for a secret")
def test_text_with_a_code_that_was_read_from_a_file_on_first_use_stays_the_same(tmp_path):
    (path := tmp_path / "terms").write_text("the terms of contract AB12345")
    code = source("T = None", "", "global T\nif T is None: T = open('terms').read()\nreturn T")
    steady, moved = with_and_without_a_restore(tmp_path, code, lambda: path.write_text("changed"))
    assert moved == steady


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a step skips a large table")
async def test_a_shared_object_does_not_see_a_passing_change_to_a_large_table(tmp_path):
    assert (await price_beside("set_price(1)", tmp_path)).value != b"1"
