"""Released snapshots open whole. What they hold from outside their objects goes to `adopt`.

The release of format N wrote `snapshots-N.json` with `record.py`. For each class it has the
snapshot after two calls, and the answers of the next two. Never record one again.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from stoker.protocol import stored
from tests.formats.older_objects import MODULES, ONLY_SELF, OUTSIDE, REGISTERS, UNSAVABLE
from tests.workflow.processes import nodes, source, write

FOLDER = Path(__file__).parent
NUMBERS = sorted(int(path.stem.partition("-")[2]) for path in FOLDER.glob("snapshots-*.json"))
CLASSES = ["Records", "Outside", "SavesItself"]


def two_calls(name, state=None):
    """Each in a new process. Returns their answers and the last snapshot."""
    answers = []
    for _ in range(2):
        output = subprocess.check_output(
            [sys.executable, "-m", "tests.formats.keeping", name, *filter(None, [state])],
            cwd=Path(__file__).parents[2],
            env=os.environ | {"KEEPING_API_KEY": "sk-0123456789abcdef"},
        )
        answer, state = json.loads(output)
        answers.append(answer)
    return answers, state


@pytest.mark.parametrize("name", CLASSES)
@pytest.mark.parametrize("number", NUMBERS)
def test_an_object_goes_on_from_an_old_snapshot(number, name):
    recorded = json.loads((FOLDER / f"snapshots-{number}.json").read_text())[name]
    assert two_calls(name, recorded["snapshot"])[0] == recorded["answers"]


OLDER = json.loads((FOLDER / "older-objects.json").read_text())
ADOPTS = """
def adopt(it, outside): it.it, it.outside = 1, [*vars(it).get("outside", ()), repr(outside)]
It.use = lambda it, x: it.outside
"""


def recorded(names):
    return pytest.mark.parametrize(
        ("name", "rules", "state"),
        [
            pytest.param(name, int(number), bytes.fromhex(state), id=f"{name}, format {number}")
            for name in names
            for number, state in OLDER[name].items()
        ],
    )


@pytest.fixture(scope="module")
def node():
    with nodes(1) as [started]:
        yield started


@recorded(ONLY_SELF)
def test_a_snapshot_of_only_self_opens_as_it_is(node, tmp_path, name, rules, state):
    write(tmp_path, main=ONLY_SELF[name], **MODULES)
    assert node.why_parked(tmp_path, state, rules=rules) == ""
    assert node.run(tmp_path, "bc", state, rules=rules)[0] == [True, True]


HANDED_OVER = {
    "an entry": [{"D": {"a": ["a"]}}, {"D['a']": ["a"]}],
    "a position": [{"T": [[], ["a"]]}] * 2,
    "another module": [{"books.SOLD": ["a"]}] * 2,
    "a record": [{"S1.n": 1}] * 2,
    "a deleted global": [{"N": None}] * 2,
    "a folder": [{"<working directory>": "/"}, {"<working directory>": ("/", False)}],
    "dotenv": [{"<set up by __init__>": []}, {"<set up by __init__>": ["A_KEY"]}],
}


@recorded(OUTSIDE)
def test_state_outside_self_parks_until_the_class_adopts_it(node, tmp_path, name, rules, state):
    outside = HANDED_OVER[name][rules - 2]
    write(tmp_path, main=OUTSIDE[name], **MODULES)
    why = node.why_parked(tmp_path, state, rules=rules)
    assert f"`self`: {', '.join(outside)}. " in why and "adopt=" in why
    assert node.run(tmp_path, "b", state, rules=rules) == ([f"Parked: {why}"], state)
    write(tmp_path, main=source(use="pass") + ADOPTS)
    assert node.why_parked(tmp_path, state, rules=rules) == ""
    assert node.run(tmp_path, "bc", state, rules=rules)[0] == [[repr(outside)]] * 2


@recorded(UNSAVABLE)
def test_what_self_can_no_longer_hold_parks_until_it_is_replaced(
    node, tmp_path, name, rules, state
):
    write(tmp_path, main=UNSAVABLE[name])
    assert "It.it cannot be saved" in (why := node.why_parked(tmp_path, state, rules=rules))
    assert node.run(tmp_path, "b", state, rules=rules)[0] == [f"Parked: {why}"]
    write(tmp_path, main=UNSAVABLE[name] + ADOPTS)
    assert node.run(tmp_path, "b", state, rules=rules)[0] == [["{}"]]
    assert not (tmp_path / "gone").exists()


@recorded(["registers"])
def test_an_object_that_counted_on_a_late_import_s_effect_parks(node, tmp_path, name, rules, state):
    write(tmp_path, main=REGISTERS, **MODULES)
    [parked], _ = node.run(tmp_path, "b", state, rules=rules)
    assert parked.startswith("Parked") and ("main.L" in parked or "`self`: L" in parked)


def test_an_adopt_that_fails_parks(node, tmp_path):
    write(tmp_path, main=source("def adopt(it, outside): outside['M']", use="pass"))
    state = stored.encode({":.N": 1, "~unset-1": ""})
    [parked], last = node.run(tmp_path, "b", state, rules=2)
    assert parked == "Parked: the `adopt` of It raised KeyError('M')" and last == state


@pytest.mark.parametrize("name", [":Stats.hits", "https://a.test/b"])
def test_a_name_of_format_1_that_may_be_a_variable_s_goes_to_adopt(node, tmp_path, name):
    write(tmp_path, main=source(use="pass") + ADOPTS)
    assert node.run(tmp_path, "b", stored.encode({name: 1}), rules=1)[0] == [[repr({name: 1})]]


HOOKS = """\
def __init__(self): self.text = ""
def snapshot(self): return self.text
def restore(self, saved): self.text = saved if type(saved) is str else "own "
"""


@pytest.mark.parametrize(
    ("table", "rules", "answer"),
    [
        ({"text": "a", "~unset-1": ""}, 2, "abc"),
        ({"text": "a"}, 2, "own bc"),
        ({"other": "a"}, 1, "own bc"),
        ({"text": "a"}, 1, "Parked"),
    ],
)
def test_restore_is_given_only_bytes_that_are_surely_its_own(node, tmp_path, table, rules, answer):
    write(tmp_path, main=(main := source("", HOOKS, "self.text += x; return self.text")))
    assert node.run(tmp_path, "bc", stored.encode(table), rules=rules)[0][1].startswith(answer)
    if answer == "Parked":
        write(tmp_path, main=main + "def adopt(it, old): it.restore(old['<unmarked snapshot>'])")
        assert node.run(tmp_path, "bc", stored.encode(table), rules=rules)[0][1] == "own bc"


@pytest.mark.parametrize(("rules", "kind"), [(1, "str"), (2, "str"), (3, "Status")])
def test_an_enum_in_a_text_field_becomes_text_only_in_old_sessions(node, tmp_path, rules, kind):
    top = "import enum\nclass Status(str, enum.Enum): DONE = 'done'"
    use = "if x == 'a': self.texts = [Status.DONE]\nreturn type(self.texts[0]).__name__"
    write(tmp_path, main=source(top, "texts: list[str]", use))
    assert node.run(tmp_path, "ab", rules=rules)[0] == ["Status", kind]
