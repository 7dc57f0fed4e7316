"""A deploy changes nothing that an object holds, and runs no part of `__init__`."""

import random

import pytest

from stoker.workflow.objects.graph import stored
from tests.workflow.processes import nodes, source, write


@pytest.fixture(scope="module")
def node():
    with nodes(1) as [started]:
        yield started


@pytest.fixture
def deploy(node, tmp_path):
    """Lines that end in `# old` go with the deploy, and those that end in `# new` come with it."""

    def version(modules, without):
        def text(source):
            return "\n".join(line for line in source.split("\n") if not line.endswith(without))

        write(tmp_path, **{name: text(source) for name, source in modules.items()})

    def run(main, versions="on", modules=None):
        """One call in a new process for each letter. Returns the answers."""
        answers, state = [], None
        for letter in versions:
            version({"main": main, **(modules or {})}, "# new" if letter == "o" else "# old")
            [answer], state = node.run(tmp_path, [len(answers)], state)
            answers.append(answer)
        return answers

    return run


ADDS = """
class Helper:
    def __init__(self):
        self.first = 1
        {helper}  # new
class It:
    {member}  # new
    def __init__(self):
        with open("log", "a") as log: log.write("made")
        self.lines, self.helper = [], Helper()
        self._more()
        {init}  # new
    def _more(self):
        pass
        {more}  # new
    def use(self, x):
        self.lines.append(x)
        {use}  # new
        return self.lines
"""


def adding(**lines):
    return ADDS.format_map(dict.fromkeys(["helper", "member", "init", "more"], "") | lines)


@pytest.mark.parametrize(
    "main",
    [
        adding(init="self.fee = 5", use="self.fee"),
        adding(more="self.fee = 5", use="self.fee += 1"),
        adding(helper="self.fee = 5", use="self.helper.fee"),
        adding(init="import fees; fees.set_up(self)", use="self.fee"),
        adding(init="if not self: self.fee = 2  # old\n        self.fee = 5", use="self.fee"),
    ],
    ids=["by __init__", "by its method", "to a part", "by a late module", "now always"],
)
def test_a_call_that_misses_an_added_attribute_parks_and_loses_nothing(deploy, tmp_path, main):
    _, parked, rolled_back = deploy(main, "ono", {"fees": "def set_up(it): it.fee = 5"})
    assert parked.startswith("Parked: ") and "`fee`" in parked and "default" in parked
    assert rolled_back == [0, 2] and (tmp_path / "log").read_text() == "made"


def test_it_parks_however_many_calls_later_the_attribute_is_missed(deploy):
    assert deploy(adding(init="self.fee = 5", use="x == 2 and self.fee"), "onn")[2][:6] == "Parked"


@pytest.mark.parametrize("member", ["fee = 5", "fee = functools.cached_property(lambda it: 5)"])
def test_an_older_object_takes_the_default_in_its_class(deploy, member):
    main = adding(member=member, init="self.fee = 9", use="self.fee += 1; return self.fee")
    assert deploy(main, "onn")[1:] == [6, 7]


def test_a_misspelt_attribute_is_an_ordinary_error(deploy):
    assert deploy(adding(use="self.lnies"))[1].startswith("AttributeError")


def test_a_stateful_dataclass_gains_a_field_s_default(deploy):
    body = "n: int = 0\nseen: list = dataclasses.field(default_factory=list)  # new"
    main = source("@dataclasses.dataclass", body, "self.seen.append(x)  # new\nreturn vars(self)")
    assert deploy(main, "onn")[2] == {"n": 0, "seen": [1, 2]}


def test_a_record_s_new_field_with_no_default_parks(deploy):
    top = "import pydantic\nclass Doc(pydantic.BaseModel):\n    a: int = 0\n    size: int  # new"
    parked = deploy(source(top, "", "self.doc = Doc()  # old\nreturn self.doc.model_dump()"))[1]
    assert parked.startswith("Parked: a saved Doc has no value for its new field `size`")


@pytest.mark.parametrize(
    "head",
    [
        "@dataclasses.dataclass\nclass Doc:",
        "@dataclasses.dataclass(slots=True, frozen=True)\nclass Doc:",
        "import pydantic\nclass Doc(pydantic.BaseModel):",
        "import msgspec\nclass Doc(msgspec.Struct):",
    ],
)
def test_a_record_gains_and_loses_fields(deploy, head):
    main = f"""{head}
    title: str
    tags: frozenset = frozenset({{8, 1}})  # old
    size: int = 5  # new
class It:
    def use(self, x):
        if x == 0: self.doc = Doc(title="t")
        return repr(self.doc)
"""
    assert deploy(main)[1] == "Doc(title='t', size=5)"


def test_a_dataclass_can_become_a_model_and_back(deploy):
    main = """
import pydantic
@dataclasses.dataclass  # old
class Doc:  # old
class Doc(pydantic.BaseModel):  # new
    title: str
class It:
    def use(self, x):
        if x == 0: self.doc = Doc(title="")
        self.doc.title += str(x)
        return [vars(self.doc), self.doc == Doc(title=self.doc.title)]
"""
    assert deploy(main, "ono")[1:] == [[{"title": "01"}, True], [{"title": "012"}, True]]


def test_what_only_newer_code_knows_survives_a_visit_to_older_code(deploy):
    main = """
import decimal, enum
class Kind(enum.Enum):
    OLD = 1
    CARD = 2  # new
@dataclasses.dataclass(frozen=True)  # new
class Payment:  # new
    kind: Kind  # new
    amount: decimal.Decimal  # new
class It:
    def use(self, x):
        return "old"  # old
        vars(self).setdefault("paid", {})[x] = Payment(Kind.CARD, decimal.Decimal(x))
        return [list(self.paid), self.paid[1] == Payment(Kind.CARD, decimal.Decimal(1))]
"""
    assert deploy(main, "onoon")[-1] == [[1, 4], True]


def test_a_value_whose_class_is_gone_parks_only_the_call_that_uses_it(deploy):
    main = """
class Doc: pass  # old
class It:
    def use(self, x):
        self.doc = Doc()  # old
        return x == 2 and self.doc.title
"""
    _, unused, used = deploy(main, "onn")
    assert unused is False and used.startswith("Parked: the object holds a saved Doc")


HOLDS_A_DOC = """
import copy, dataclasses, threading
class Doc: pass  # old
class Helper: pass
@dataclasses.dataclass
class It:
    docs: list = None
    def use(self, x):
        if not x:
            self.docs, self.helper, self.n = [Doc()], Helper(), 0  # old
            self.helper.owner = self
        if x == 1:
            {}
        if x == 2: return [type(each).__name__ for each in self.docs]
"""


@pytest.mark.parametrize(
    "use",
    [
        "return self.docs[0] is None",
        "return isinstance(self.helper.owner.docs[0], Helper)",
        "return getattr(self, 'do' + 'cs', [None])[0] is None",
        "return [each is None for each in [*vars(self).values()][0]]",
        "return copy.copy(self).docs[0] is None",
        "return dataclasses.astuple(self)",
        "self.docs += [1]",
        "return [*self.__getstate__().values()][0][0] is None",
        "return [each.docs is None for each in [*map(It, range(500)), self]]",
        "(t := threading.Thread(target=lambda: self.docs[0] is None)).start(); t.join()",
    ],
)
def test_a_call_parks_however_it_reads_its_way_to_a_lost_value(deploy, use):
    assert deploy(HOLDS_A_DOC.format(use))[1].startswith("Parked: the object holds a saved Doc")


@pytest.mark.parametrize(
    ("use", "last", "kinds"),
    [
        ("self.helper.owner.n += 1", "o", ["Doc"]),
        ("self.docs = [1]; self.docs.append(2)", "n", ["int", "int"]),
        ("del self.docs; self.docs = []", "n", []),
    ],
)
def test_a_lost_value_is_kept_for_a_rollback_or_may_be_replaced(deploy, use, last, kinds):
    assert deploy(HOLDS_A_DOC.format(use), "on" + last)[1:] == [None, kinds]


def test_a_class_that_moves_to_another_module_is_found_through_its_old_one(deploy):
    use = "self.it = Book()  # old\nreturn type(self.it).__module__"
    main = source("class Book: pass  # old\nfrom books import Book  # new", "", use)
    assert deploy(main, modules={"books": "class Book: pass"}) == ["main", "books"]


@pytest.mark.parametrize("form", ["import {} as books\nnew = books.new", "from {} import new"])
def test_modules_that_are_renamed_together_keep_their_classes(node, tmp_path, form):
    main = source(form, "", "return type(vars(self).setdefault('it', new())).__module__")
    books = "class Book: pass\ndef new(): return Book()"
    write(tmp_path, main=main.format("books"), books=books)
    state = node.run(tmp_path, "a")[1]
    write(tmp_path, main_v1=main.format("books_v1"), books_v1=books)
    assert node.run(tmp_path, "b", state, module="main_v1")[0] == ["books_v1"]


HOOKS = """
class It:
    def __init__(self): self.text = ""
    def snapshot(self): return self.text.encode()  # new
    def restore(self, saved): self.text = saved.decode("latin-1")  # new
    def use(self, x): self.text += str(x); return self.text
"""


def test_a_class_can_be_given_its_own_snapshots_but_cannot_lose_them(deploy):
    *answers, refusal = deploy(HOOKS, "onno")
    assert answers == ["0", "01", "012"] and "still needs `restore`" in refusal
    assert refusal.startswith("Parked")


RECORDS = [
    "@dataclasses.dataclass\nclass Doc:",
    "@dataclasses.dataclass(slots=True)\nclass Doc:",
    "import pydantic\nclass Doc(pydantic.BaseModel):",
    "import msgspec\nclass Doc(msgspec.Struct):",
    "import typing\nclass Doc(typing.NamedTuple):",
]
EDITED = """import enum
Right = enum.Flag("Right", {rights})
{head}
    {fields}
class It:
    def __init__(self): self.docs = []
    {hooks}
    def use(self, x):
        self.docs.append((Doc(**x["fields"]), Right[x["right"]]))
        return [[{{n: getattr(doc, n) for n in x["fields"]}}, r.name] for doc, r in self.docs]
"""
OWN = "def snapshot(self): return self.docs\n    def restore(self, docs): self.docs = docs"


@pytest.mark.parametrize("seed", range(10))
def test_random_edits_and_rollbacks_change_no_saved_value(node, tmp_path, seed):
    """Three releases order, add and remove fields and members, and take turns at one object."""
    rng, head, hooks = random.Random(seed), RECORDS[seed % 5], OWN * (seed >= 5)
    releases = [(rng.sample("abcde", 3), rng.sample("RWX", 3)) for _ in range(3)]
    saved, state = [], None
    for names, rights in releases + releases[1::-1]:
        fields = "; ".join(f"{name}: int = 0" for name in names)
        write(tmp_path, main=EDITED.format(rights=rights, head=head, fields=fields, hooks=hooks))
        saved.append({"fields": {name: rng.randint(1, 999) for name in names}, "right": rights[0]})
        [answer], state = node.run(tmp_path, saved[-1:], state)
        assert answer == [[{n: it["fields"].get(n, 0) for n in names}, it["right"]] for it in saved]


def test_a_field_that_a_rollback_carried_still_counts_as_set(deploy):
    top = "import pydantic\nclass Doc(pydantic.BaseModel):\n    a: int = 0\n    b: int = 0  # new"
    use = "if not x: self.doc = Doc(b=7)\nreturn self.doc.model_dump(exclude_unset=True)"
    assert deploy(source(top, "", use), "noon") == [{"b": 7}, {}, {}, {"b": 7}]


def test_a_method_cannot_catch_the_loss_of_a_class(deploy):
    use = "self.doc = Doc()  # old\ntry: return self.doc.n\nexcept Exception: self.doc = None"
    _, caught = deploy(source("class Doc: n = 1  # old", "", use))
    assert caught.startswith("Parked: the object holds a saved Doc")


def test_a_name_from_a_user_is_an_ordinary_error_after_a_deploy(deploy):
    main = adding(init="self.fee = 5", use="getattr(self, f'do_{x}')")
    assert deploy(main)[1].startswith("AttributeError")


def test_a_deleted_field_stays_deleted_after_a_deploy(deploy):
    body = "seen: list = dataclasses.field(default_factory=list)\nn: int = 0  # new"
    use = "if x == 1: del self.seen\nreturn hasattr(self, 'seen')"
    assert deploy(source("@dataclasses.dataclass", body, use), "onn") == [True, False, False]


@pytest.mark.parametrize(
    "maker", ["collections.namedtuple", "dataclasses.make_dataclass", "enum.Enum"]
)
def test_a_class_whose_variable_has_another_name_is_saved(deploy, maker):
    top = f"import collections, enum\n_Row = {maker}('Row', ['a'])"
    use = "return vars(self).setdefault('row', _Row(1)) == _Row(1)"
    assert deploy(source(top, "", use)) == [True, True]


@pytest.mark.parametrize(("options", "answer"), [("frozen=True", "True"), ("eq=False", "Parked")])
def test_what_the_import_made_is_not_silently_copied_from_format_3(node, tmp_path, options, answer):
    top = f"@dataclasses.dataclass({options})\nclass Plan: n: int\nPLANS = {{'pro': Plan(1)}}"
    top += "\nPRO = PLANS['pro']" * (answer == "True")
    write(tmp_path, main=source(top, "", "return self.plan is PLANS['pro']"))
    nodes = [
        stored.GraphNode("object", attributes=["plan", [1]]),
        stored.GraphNode("object", [], [2], ["n", 1], stored.Origin([["", "PLANS", ["pro"]]])),
        stored.GraphNode(stored.NAMED, ["", "Plan", "n"]),
    ]
    graph = stored.Graph({stored.SELF: [0]}, nodes, home="main")
    state = stored.encode(stored.Snapshot(graph, stored.Construction()))
    assert all(str(it).startswith(answer) for it in node.run(tmp_path, "ab", state, rules=3)[0])
