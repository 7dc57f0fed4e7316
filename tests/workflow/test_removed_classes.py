"""A lost class parks a session, and the check reports it, if the new code could come to it."""

import pytest

from stoker.workflow.objects.graph import stored
from tests.workflow.processes import nodes, source, write

KINDS = "class User(BaseModel):", "class User(NamedTuple):", "@dataclass\nclass User:"
IMPORTS = """from dataclasses import dataclass
from typing import NamedTuple
from pydantic import BaseModel
"""


@pytest.mark.parametrize("kind", KINDS)
def test_a_class_may_go_with_the_only_field_that_held_it(tmp_path, kind):
    user, fax = f"{IMPORTS}{kind}\n    name: str\n", "    fax: object\n"
    make = "return vars(self).setdefault('user', User(name='a', fax=[Fax()])).name"
    with nodes(1) as [node]:
        write(tmp_path, main=source(f"{user}{fax}class Fax: pass\n", "", make))
        _, state = node.run(tmp_path, "a")
        write(tmp_path, main=source(user + fax, "", "return self.user.name"))
        assert "Fax" in node.why_parked(tmp_path, state)
        write(tmp_path, main=source(user, "", "return self.user.name"))
        assert node.run(tmp_path, "a", state)[0] == ["a"]
        assert not node.why_parked(tmp_path, state)


@pytest.mark.parametrize(
    ("kind", "saved", "asked"),
    [
        ("import enum\nclass State(enum.Enum): NAME = 1", "State.NAME", "self.it is State.NAME"),
        ("class NAME: pass", "NAME()", "isinstance(self.it, NAME)"),
    ],
)
def test_a_renamed_value_is_not_taken_for_another(tmp_path, kind, saved, asked):
    def release(name, use):
        write(tmp_path, main=source(kind, "", use).replace("NAME", name))

    with nodes(1) as [node]:
        release("PAID", f"self.it = {saved}")
        _, state = node.run(tmp_path, "a")
        release("SETTLED", f"return {asked}")
        assert "no longer has" in str(node.run(tmp_path, "a", state)[0])
        release("SETTLED", "return 1")  # As after a rollback to code that lacks the attribute.
        assert node.run(tmp_path, "a", state)[0] == [1]
        assert not node.why_parked(tmp_path, state)


@pytest.mark.parametrize(("use", "has_it"), [("pass", True), ("del self.coupons", False)])
def test_a_field_that_format_3_lacks_may_have_been_deleted(tmp_path, use, has_it):
    body = f"coupons: list = dataclasses.field(default_factory=list)\ndef redeem(self): {use}"
    write(tmp_path, main=source("@dataclasses.dataclass", body, "return hasattr(self, 'coupons')"))
    graph = stored.Graph({stored.SELF: [0]}, [stored.GraphNode("object")], home="main")
    state = stored.encode(stored.Snapshot(graph, stored.Construction()))
    with nodes(1) as [node]:
        assert node.run(tmp_path, "a", state, rules=3)[0] == [has_it]


STATE = "import enum, stoker\nclass State(enum.Enum): PAID = 1\n"
EARLIER = "import v1\napp = stoker.App('shop', version='2', previous=[v1.app])\n"


@pytest.mark.parametrize(
    ("before", "after"), [("import other\n",) * 2, ("", EARLIER), ("", "import other\n")]
)
def test_a_renamed_class_is_not_taken_for_one_that_has_its_old_name(tmp_path, before, after):
    write(tmp_path, other=STATE, v1="import other, stoker\napp = stoker.App('shop')")
    with nodes(1) as [node]:
        write(tmp_path, main=source(STATE + before, "", "self.it = State.PAID"))
        _, state = node.run(tmp_path, "a")
        renamed = STATE.replace("State", "Stage") + after
        write(tmp_path, main=source(renamed, "", "return x and self.it is Stage.PAID"))
        answers, state = node.run(tmp_path, [0, 1], state)
        assert answers[0] == 0 and "no longer has" in str(answers[1])
        assert "no longer has" in str(node.run(tmp_path, [1], state)[0])  # Also once saved again.


def test_a_renamed_class_of_an_earlier_release_is_not_taken_for_its_namesake(tmp_path):
    nodes_then = [stored.GraphNode("object", attributes=["it", [1]])]
    nodes_then.append(stored.GraphNode(stored.NAMED, [stored.HOME, "State"]))
    state = stored.encode(
        stored.Snapshot(stored.Graph({stored.SELF: [0]}, nodes_then, home="main"))
    )
    main = source("import other\nclass Stage: pass", "", "return self.it is other.State")
    write(tmp_path, main=main, other="class State: pass")
    with nodes(1) as [node]:
        assert "no longer has" in str(node.run(tmp_path, "a", state)[0])
        write(tmp_path, main=main.replace("class Stage: pass", "from other import State"))
        assert node.run(tmp_path, "a", state)[0] == [True]


def test_a_class_that_has_moved_is_found_once_its_old_module_imports_it(tmp_path):
    write(tmp_path, other=STATE, v1=f"{STATE}app = stoker.App('shop')")
    with nodes(1) as [node]:
        write(tmp_path, main=source(STATE, "", "self.it = State.PAID"))
        _, state = node.run(tmp_path, "a")
        moved, use = f"import other, stoker\n{EARLIER}", "return self.it is other.State.PAID"
        write(tmp_path, main=source(moved, "", use))
        assert "no longer has" in str(node.run(tmp_path, "a", state)[0])
        write(tmp_path, main=source(moved + "from other import State", "", use))
        assert node.run(tmp_path, "a", state)[0] == [True]


@pytest.mark.parametrize("how", ["swapped", "imported"])
def test_a_renamed_class_is_never_taken_for_its_namesake(tmp_path, how):
    def main(use):
        return source("import orders, payments", "", use)

    stage, is_swapped = STATE.replace("State", "Stage"), how == "swapped"
    write(tmp_path, orders=STATE, payments=stage if is_swapped else STATE)
    write(tmp_path, main=main("self.it = orders.State.PAID"))
    with nodes(1) as [node]:
        _, state = node.run(tmp_path, "a")
        orders = stage if is_swapped else stage + "from payments import *\n"
        write(tmp_path, orders=orders, payments=STATE)
        write(tmp_path, main=main("return self.it is orders.Stage.PAID"))
        assert "no longer has" in str(node.run(tmp_path, "a", state)[0])
        write(tmp_path, orders=orders + "State = Stage")
        assert node.run(tmp_path, "a", state)[0] == [True]


def test_a_renamed_class_of_a_kept_version_is_not_taken_for_its_namesake(tmp_path):
    main = source("import orders, payments", "", "self.it = orders.State.PAID")
    write(tmp_path, orders=STATE, payments=STATE, main=main)
    with nodes(1) as [node]:
        _, state = node.run(tmp_path, "a")
        kept = source("import sales, payments", "", "return self.it is payments.State.PAID")
        write(tmp_path, sales=STATE.replace("State", "Stage"), v1=kept)
        assert "no longer has" in str(node.run(tmp_path, "a", state, module="v1")[0])
