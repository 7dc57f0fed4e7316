"""What libraries fill in on first use is not refused, and large tables of records are compared."""

import pytest

from tests.workflow.objects import Process, is_empty
from tests.workflow.test_objects import answers, plain_answers, source
from tests.workflow.test_resources import in_a_global

ORM = """
class Registry:
    __module__ = 'pytest'
    configured = False
class Mapped(type):
    __module__ = 'pytest'
    def __init__(cls, *args): cls.registry = Registry()
def configure(cls): vars(cls.registry).update(waiting=None)
configure = type(configure)(configure.__code__, {'__name__': 'pytest'})
class User(metaclass=Mapped): pass
"""
MEMOIZED = """
class memoized:
    __module__ = 'pytest'
    def __get__(self, table, cls):
        vars(table).update(columns=[object()], _memoized_keys={'columns'})
        return table.columns
class Table:
    __module__ = 'pytest'
    columns = memoized()
"""
NODE = "@dataclasses.dataclass(eq=False)\nclass Node:\n    name: str\n    needs: list\n"
GRAPH = f"""{NODE}
def graph():
    nodes = []
    for n in range(20_000): nodes.append(Node(str(n), nodes[-2:]))
    return nodes
"""


@pytest.mark.parametrize(
    "code",
    [
        source(ORM, "", "configure(User); return x"),
        in_a_global("Table()", "return len(IT.columns)", MEMOIZED),
        in_a_global("graph()", "return IT[7].name", GRAPH),
    ],
    ids=["metaclass", "descriptor", "graph"],
)
def test_a_method_that_only_reads_saves_nothing(code):
    assert answers(code, restoring=True) == plain_answers(code)
    held = Process(code).open()
    held.use("a")
    assert is_empty(held.state)


@pytest.mark.parametrize("change", ["IT[7].name += x", "IT[7].needs.append(x)"])
@pytest.mark.parametrize(
    "head",
    [
        "@dataclasses.dataclass\nclass Node:",
        "@dataclasses.dataclass(slots=True)\nclass Node:",
        "import msgspec\nclass Node(msgspec.Struct):",
        "import pydantic\nclass Node(pydantic.BaseModel):",
    ],
)
def test_a_change_to_one_of_many_records_is_saved(head, change):
    table = "IT: list[Node] = [Node(name='', needs=[]) for _ in range(2_000)]"
    top = f"{head}\n    name: str\n    needs: list\n{table}"
    code = source(top, "", f"{change}; return [IT[7].name, IT[7].needs]")
    assert answers(code, restoring=True) == plain_answers(code)
