"""A library may empty the environment and fill it again, as `mock.patch.dict` does."""

import pytest

from tests.workflow.processes import nodes, write
from tests.workflow.test_objects import source

PATCHES = """
import dotenv
from unittest import mock
class It:
    def __init__(self): dotenv.load_dotenv("env")
    def use(self, x):
        with mock.patch.dict(os.environ, %s): pass
        return os.getenv("A_KEY"), os.getenv("MODEL")
"""


@pytest.mark.parametrize("patch", ["MODE=x", "A_KEY='sk-another-one', MODEL=x", "clear=True"])
def test_what_init_loaded_survives_a_library_that_sets_it_again(tmp_path, patch):
    write(tmp_path, main=PATCHES % patch)
    state = None
    with nodes(1) as [node]:
        for key in "sk-0123456789", "sk-0123456789", "sk-9876543210":
            (tmp_path / "env").write_text(f"A_KEY={key}\nMODEL=large-model-2")
            answers, state = node.run(tmp_path, ["a", "b"], state)
            assert answers == [[key, "large-model-2"]] * 2
            assert key.encode() not in state


KEY, NEXT = "sk-0123456789", "sk-9876543210"
TOP = "import dotenv\nfrom unittest.mock import patch"
LOADS = "def __init__(self): dotenv.load_dotenv('env')"
PATCH = "with patch.dict(os.environ, X='1'):"


@pytest.fixture(scope="module")
def node():
    with nodes(1) as [started]:
        yield started


@pytest.mark.parametrize("rules", [2, 3])
@pytest.mark.parametrize(
    "change",
    [
        f"{PATCH} os.environ['A_KEY'] = os.environ['MODEL'] = 'dummy'",
        f"{PATCH} del os.environ['A_KEY'], os.environ['MODEL']",
        f"{PATCH}\n    os.environ['A_KEY'] = 'dummy'\n    {PATCH} del os.environ['MODEL']",
        "os.environ['A_KEY'] = os.getenv('A_KEY')",
        "was = os.environ.pop('A_KEY'); os.environ['A_KEY'] = was",
    ],
)
def test_what_init_loaded_survives_a_change_that_is_taken_back(node, tmp_path, change, rules):
    use = f"found = os.getenv('A_KEY'), os.getenv('MODEL')\n{change}\nreturn found"
    write(tmp_path, main=source(TOP, LOADS, use))
    state = None
    for key in KEY, KEY, NEXT:
        (tmp_path / "env").write_text(f"A_KEY={key}\nMODEL=large-model-2")
        answers, state = node.run(tmp_path, ["a", "b"], state, rules=rules)
        assert answers == [[key, "large-model-2"]] * 2 and key.encode() not in state


@pytest.mark.parametrize("rules", [2, 3])
@pytest.mark.parametrize("inside", ["pass", "os.environ['MODEL'] = 'x'", "os.environ.clear()"])
def test_what_a_method_set_survives_a_patch_in_any_process(node, tmp_path, inside, rules):
    use = f"""\
if x: os.environ.update(MODEL=x, B_KEY=os.environ['A_KEY'])
{PATCH} {inside}
return os.getenv('MODEL'), os.getenv('B_KEY')"""
    write(tmp_path, main=source(TOP, "", use))
    state = None
    for call, key in ("gpt-4o-mini", KEY), ("", KEY), ("", NEXT):
        answers, state = node.run(tmp_path, [call], state, rules=rules, env={"A_KEY": key})
        assert answers == [["gpt-4o-mini", key]] and key.encode() not in state


def test_init_can_patch_an_environment_that_has_a_secret(node, tmp_path):
    init = f"def __init__(self):\n    {PATCH} pass"
    write(tmp_path, main=source(TOP, init, "return os.getenv('A_KEY')"))
    state = None
    for key in KEY, NEXT:
        answers, state = node.run(tmp_path, ["a"], state, env={"A_KEY": key})
        assert answers == [key] and key.encode() not in state


@pytest.mark.parametrize("rules", [2, 3])
@pytest.mark.parametrize("name", ["A_KEY", "REGION"])
def test_what_init_loaded_and_a_method_deleted_stays_deleted(node, tmp_path, name, rules):
    (tmp_path / "env").write_text(f"A_KEY={KEY}\nREGION=eu\nMODEL=large-model-2")
    use = "os.environ.pop(x, None)\nreturn [n for n in ('A_KEY', 'REGION') if n not in os.environ]"
    write(tmp_path, main=source(TOP, LOADS, use))
    state = None
    for call in name, "X", "X":
        answers, state = node.run(tmp_path, [call], state, rules=rules)
        assert answers == [[name]]


def test_a_library_can_load_a_secret_that_a_method_has_set_and_removed(node, tmp_path):
    (tmp_path / "env").write_text(f"A_KEY={KEY}")
    use = f"""\
{PATCH} os.environ.update(dotenv.dotenv_values('env'))
dotenv.load_dotenv('env')
return os.getenv('A_KEY')"""
    write(tmp_path, main=source(TOP, "", use))
    answers, state = node.run(tmp_path, ["a", "b"])
    assert answers == [KEY, KEY] and KEY.encode() not in state


@pytest.mark.parametrize("put_back", [True, False])
def test_an_old_session_s_variable_can_be_missing_during_an_import(node, tmp_path, put_back):
    (tmp_path / "env").write_text(f"A_KEY={KEY}")
    use = f"""\
if x == 'a':
    del os.environ['A_KEY']
    import plugin
    if {put_back}: dotenv.load_dotenv('env')
return os.getenv('A_KEY')"""
    write(tmp_path, main=source(TOP, LOADS, use), plugin="")
    state = None
    for call in "abb":
        answers, state = node.run(tmp_path, [call], state, rules=2)
        assert answers == [KEY if put_back else None]


def after_a_restore(folder, init, change, rules):
    """The key that the last call to succeed saw, and the one that a restored object has."""
    (folder / "one").write_text(f"A_KEY={KEY}")
    (folder / "two").write_text(f"A_KEY={NEXT}")
    use = f"if x == 'change': {change}\nreturn os.getenv('A_KEY')"
    write(folder, main=source("import dotenv", f"def __init__(self): {init}", use), plugin="")
    with nodes(1) as [node]:
        answers, state = node.run(folder, ["read", "change"], rules=rules)
        seen = [each for each in answers if not each.startswith("BadRequest")][-1]
        return seen, node.run(folder, ["read"], state, rules=rules)[0][0]


def test_a_key_that_init_replaced_is_not_taken_for_its_last(tmp_path):
    init = "dotenv.load_dotenv('one'); dotenv.load_dotenv('two', override=True)"
    change = "os.environ['A_KEY'] = dotenv.dotenv_values('one')['A_KEY']"
    seen, restored = after_a_restore(tmp_path, init, change, rules=3)
    assert restored == seen
