"""`stoker upgrade check` reports a lost class only if the new code could still come to it."""

import pytest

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
