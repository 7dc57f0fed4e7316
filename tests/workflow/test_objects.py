"""Whatever a method can change is saved or refused, and never reaches another object."""

import asyncio
import copy
import operator
import pickle
from unittest.mock import Mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import stoker
from stoker.protocol import stored
from stoker.workflow.encoding.ordered import OrderedFrozenSet, OrderedSet
from stoker.workflow.encoding.values import codec_for, to_json
from tests.workflow.objects import Process, is_empty


def source(top="", body="", use="", bases=""):
    def indent(text, depth):
        return "".join(f"{'    ' * depth}{line}\n" for line in text.split("\n"))

    return f"{top}\nclass It({bases}):\n{indent(body, 1)}    def use(self, x):\n{indent(use, 2)}"


ITEM = "@dataclasses.dataclass\nclass Item:\n    name: str\n"
THROUGH_SELF = {
    "list": source("", "lines: list[str] = []", "self.lines.append(x); return self.lines"),
    "+=": source("", "lines = []", "self.lines += [x]; return self.lines"),
    "nested": source("", "by = {'a': ([],)}", "self.by['a'][0].append(x); return self.by"),
    "inherited": source(
        "class Base:\n    seen = set()", "", "self.seen.add(x); return list(self.seen)", "Base"
    ),
    "records": source(
        ITEM,
        "items: ClassVar[list[Item]] = []",
        "self.items.append(Item(x)); return repr(self.items)",
    ),
    "deque": source(
        "", "last = collections.deque(maxlen=2)", "self.last.append(x); return repr(self.last)"
    ),
    "plain object": source(
        "class Store:\n    text = ''", "it = Store()", "self.it.text += x; return self.it.text"
    ),
    "two names": source(
        "", "lines = []\nby = {'main': lines}", "self.lines.append(x); return self.by"
    ),
    "in __init__": source(
        "",
        "lines = []\ndef __init__(self): self.lines.append('new')",
        "self.lines.append(x); return self.lines",
    ),
    "second name": source(
        "",
        "lines = []\ndef __init__(self): self.mine = self.lines",
        "x == 'a' or self.mine.append(x); return self.lines",
    ),
}
THROUGH_THE_CLASS = {
    "by name": source("", "lines = []", "It.lines.append(x); return It.lines"),
    "rebound": source("", "text = ''", "type(self).text += x; return self.text"),
    "new": source("", "", "It.text = getattr(It, 'text', '') + x; return It.text"),
    "deleted": source(
        "", "a = b = c = 1", "delattr(It, x); return [n for n in dir(It) if len(n) == 1]"
    ),
    "classmethod": source(
        "",
        "lines = []\n@classmethod\ndef add(cls, x): cls.lines.append(x); return cls.lines",
        "return self.add(x)",
    ),
    "default": source("", "def add(self, x, to=[]): to.append(x); return to", "return self.add(x)"),
    "keyword default": source(
        "", "def add(self, x, *, to={}): to[x] = 1; return to", "return self.add(x)"
    ),
    "default of __init__": source(
        "", "def __init__(self, lines=[]): self.lines = lines", "self.lines += x; return self.lines"
    ),
    "function attribute": source(
        "", "", "It.use.text = getattr(It.use, 'text', '') + x; return It.use.text"
    ),
    "nested class": source(
        "", "class In:\n    lines = []", "self.In.lines += x; return self.In.lines"
    ),
    "callable object": source(
        "class Log:\n    def __init__(self): self.lines = []\n"
        "    def __call__(self, x): self.lines += x; return self.lines",
        "log = Log()",
        "return self.log(x)",
    ),
    "generator": source("", "it = random.Random(1)", "return self.it.random()"),
    "partial": source(
        "def add(to, x): to.append(x); return to",
        "it = functools.partial(add, [])",
        "return It.it(x)",
    ),
    "another class's attribute": source(
        "class Helper:\n    lines = []",
        "it = Helper()",
        "self.it.lines.append(x); return self.it.lines",
    ),
    "slots": source("", "__slots__ = ()\nlines = []", "self.lines.append(x); return self.lines"),
}
ELSEWHERE = {
    "global": source("TEXT = ''", "", "global TEXT; TEXT += x; return TEXT"),
    "unset global": source("LAST = None", "", "global LAST; was, LAST = LAST, x; return was"),
    "helper's global": source(
        "SEEN = collections.Counter()\ndef note(x): SEEN[x] += 1; return SEEN", "", "return note(x)"
    ),
    "annotated global": source(
        ITEM + "ITEMS: list[Item] = []", "", "ITEMS.append(Item(x)); return repr(ITEMS)"
    ),
    "global object": source(
        "class Store:\n    def __init__(self): self.lines, self.lock = [], threading.Lock()\n"
        "STORE = Store()",
        "",
        "STORE.lines.append(x); return STORE.lines",
    ),
    "namespace": source(
        "import types\nS = types.SimpleNamespace(t='')", "", "S.t += x; return S.t"
    ),
    "another class": source("class Log:\n    lines = []", "", "Log.lines += x; return Log.lines"),
    "table of functions": source(
        "def add(x, to=[]): to.append(x); return to\nTABLE = {'add': add}",
        "",
        "return TABLE['add'](x)",
    ),
    "closure": source(
        "def counted(method):\n    calls = 0\n    @functools.wraps(method)\n"
        "    def wrapper(self):\n        nonlocal calls\n        calls += 1\n        return calls\n"
        "    return wrapper",
        "@counted\ndef one(self): ...\n@counted\ndef two(self): ...",
        "return [self.one(), self.one(), self.two()]",
    ),
    "global with a second name": source(
        "SHARED = []",
        "def __init__(self): self.mine = SHARED",
        "x == 'a' or self.mine.append(x); return SHARED",
    ),
}
CACHED = source(
    "",
    "text = ''\n@functools.cache\ndef known(self): return self.text",
    "self.text += x; return self.known()",
)
ALL = THROUGH_SELF | THROUGH_THE_CLASS | ELSEWHERE


def plain_answers(code):
    it = Process(code).module.It()
    return [copy.deepcopy(it.use(x)) for x in "abc"]


def answers(code, restoring, alone=True):
    it, said = Process(code, alone).open(), []
    for x in "abc":
        said.append(it.use(x))
        if restoring:
            it = Process(code, alone).open(it.state)
    return said


@pytest.mark.parametrize("name", ALL)
def test_a_restored_object_answers_as_if_nothing_had_happened(name):
    assert answers(ALL[name], restoring=True) == answers(ALL[name], restoring=False)
    if name != "inherited":  # A built-in set has an order of its own.
        assert to_json(answers(ALL[name], True), "") == to_json(plain_answers(ALL[name]), "")


def test_a_method_s_cache_does_not_outlive_its_call():
    assert answers(CACHED, restoring=True) == answers(CACHED, restoring=False) == ["a", "ab", "abc"]


@pytest.mark.parametrize("name", THROUGH_SELF)
def test_in_a_shared_process_each_object_has_its_own_class_attributes(name):
    code = THROUGH_SELF[name]
    process, expected = Process(code, alone=False), answers(code, restoring=False)
    mine, other = process.open(), process.open()
    for x, answer in zip("abc", expected, strict=True):
        other.use("secret")
        assert mine.use(x) == answer
        mine = process.open(mine.state)


@pytest.mark.parametrize("name", THROUGH_THE_CLASS)
def test_in_a_shared_process_a_change_to_the_class_is_refused_and_undone(name):
    process = Process(THROUGH_THE_CLASS[name], alone=False)
    for _ in range(2):
        with pytest.raises(stoker.BadRequest, match="other objects of It share it"):
            process.open().use("a")
    assert [process.module.It().use("b")] == [Process(THROUGH_THE_CLASS[name]).open().use("b")]


async def test_a_change_to_the_class_is_undone_before_a_neighbour_can_see_it():
    code = """
        class It:
            lines = []
            async def use(self, line, go):
                It.lines += line
                await go.wait()
                return list(It.lines)
    """
    process, go = Process(code, alone=False), asyncio.Event()
    tasks = [asyncio.create_task(process.open().run(line, go)) for line in ("", "secret")]
    asyncio.get_running_loop().call_soon(go.set)
    outcomes = await asyncio.gather(*tasks, return_exceptions=True)
    assert outcomes[0] == [] and type(outcomes[1]) is stoker.BadRequest
    assert await process.open().run("", go) == []


def test_a_class_attribute_survives_a_move_into_a_shared_process():
    (it := Process(THROUGH_SELF["list"]).open()).use("a")
    assert Process(THROUGH_SELF["list"], alone=False).open(it.state).use("b") == ["a", "b"]


@pytest.mark.parametrize("alone", [True, False])
@pytest.mark.parametrize(
    "code",
    [
        source("", "it = itertools.count()", "return next(self.it)"),
        source("", "it = itertools.cycle('ab')", "return next(self.it)"),
        source("", "it = (n for n in range(9))", "return next(self.it)"),
        source("", "it = queue.Queue()", "self.it.put(x)"),
        source("", "it = []", "self.it.append(iter(x))"),
        source("class Store: ...", "it = Store()", "self.it.last = threading.Event()"),
        source("", "it = None", "It.it = lambda: x"),
        source("class Other: ...", "", "self.__class__ = Other"),
    ],
)
def test_a_change_that_cannot_be_saved_is_refused(code, alone):
    with pytest.raises(stoker.BadRequest, match=r"It\.it\b|changed its class"):
        Process(code, alone).open().use("a")


@pytest.mark.parametrize(
    "code",
    [
        source("IT = itertools.count()", "", "return next(IT)"),
        source(ITEM + "IT = []", "", "IT.append(Item(iter(x)))"),
    ],
)
def test_a_global_record_that_cannot_be_saved_is_refused(code):
    with pytest.raises(stoker.BadRequest, match=r"^IT cannot be saved"):
        Process(code).open().use("a")


@pytest.mark.parametrize(
    "code",
    [
        source(
            "lock, ready, table = None, False, []",
            "",
            "global lock, ready\nif not ready:\n    table.append(1); lock = threading.Lock()\n"
            "    ready = True\nwith lock: return table",
        ),
        source("LOCKS = {}", "", "with LOCKS.setdefault(x, threading.Lock()): return [1]"),
        source("@functools.cache\ndef lock(): return threading.Lock()", "", "lock(); return [1]"),
        source("", "lock = None", "It.lock = It.lock or threading.Lock(); return [1]"),
        source(ITEM, "TABLE = [Item('a'), len, threading.Lock()]", "return [1]"),
    ],
)
def test_clients_caches_and_constants_work_and_are_not_saved(code):
    assert answers(code, restoring=True) == [[1]] * 3
    (it := Process(code).open()).use("a")
    assert is_empty(it.state)


@pytest.mark.parametrize("alone", [True, False])
def test_a_deploy_can_change_a_constant(alone):
    (it := Process(source("", "TABLE = [1]", "return self.TABLE"), alone).open()).use("a")
    newer = Process(source("", "TABLE = [2]", "return self.TABLE"), alone)
    assert newer.open(it.state).use("a") == [2]


# Deploys


def version(init, top="", body=""):
    lines = "".join(f"\n    {line}" for line in init.split("\n"))
    code = source(
        top,
        f"{body}\ndef __init__(self, size=3):\n    effect(); self.lines = []{lines}",
        "self.lines.append(x); return {k: v for k, v in vars(self).items() if k != 'lines'}",
    )
    effect = Mock()
    return Process(code, effect=effect), effect.call_args_list


@pytest.mark.parametrize(
    ("init", "body", "added"),
    [
        ("self.n = 0", "", {"n": 0}),
        ("self.n: Unknown = size", "", {"n": 5}),
        ("self.n = len(self.lines)", "", {"n": 0}),
        ("self.m, self.n = {}, 2\nself.m['k'] = self.n", "", {"m": {"k": 2}, "n": 2}),
        ("row = []\nfor i in range(2): row.append(i)\nself.n = row", "", {"n": [0, 1]}),
        ("row = {}\nrow['k'] = 1\nself.n = row", "", {"n": {"k": 1}}),
        ("if size > 9: self.n = 1", "", {}),
        ("self.n = self.lines", "", {"n": ["a", "b"]}),
        ("self.reset()", "def reset(self): self.lines = []; self.n = 0", {"n": 0}),
        ("self.grow(size)", "def grow(self, by): self.n = by", {"n": 5}),
        ("self.__n = 1", "", {"_It__n": 1}),
    ],
)
def test_a_deploy_can_add_an_attribute(init, body, added):
    (it := version("")[0].open(size=5)).use("a")
    newer, seen = version(init, body=body)
    it = newer.open(it.state, size=5)
    assert it.use("b") == added and it.instance.lines == ["a", "b"] and not seen
    again, seen = version(init, body=body)
    again.open(it.state, size=5)
    assert not seen


@pytest.mark.parametrize(
    "newer",
    [
        "@dataclasses.dataclass(slots=True)\nclass It:\n    n: int = 1\n"
        "    m: list = dataclasses.field(default_factory=list)\n"
        "    def use(self, x): return self.n, self.m",
        source(
            "class Base:\n    def __init__(self): self.n = 1",
            "def __init__(self): super().__init__(); self.m = []\ngone = property()",
            "return self.n, self.m",
            "Base",
        ),
    ],
)
def test_a_deploy_can_replace_every_attribute(newer):
    older = source(
        ITEM + "SEEN = []",
        "gone: list[Item]\ndef __init__(self): self.gone = [Item('a')] * 2",
        "SEEN.append(x)",
    )
    (it := Process(older).open()).use("a")
    assert Process(newer).open(it.state).use("b") == [1, []]


def test_an_attribute_that_a_method_deleted_stays_deleted():
    code = source(
        "",
        "def __init__(self): self.a = self.b = 1",
        "if x == 'a': del self.a\nif x == 'b': vars(self).pop(x)\nreturn list(vars(self))",
    )
    assert answers(code, restoring=True) == [["b"], [], []]


def test_a_snapshot_of_the_first_format_gains_new_attributes_but_not_deleted_ones():
    code = source(
        "",
        "def __init__(self): self.old, self.new, self.gone = set(), 1, 2\n"
        "def drop(self): del self.gone",
        "return repr(vars(self))",
    )
    it = Process(code).open(stored.encode({"old": ["set", 33, 3, 9]}))
    assert it.use("a") == "{'old': {33, 3, 9}, 'new': 1}"


# Sets

ITEMS = st.integers(0, 70) | st.sampled_from([None, "a", "b", (None, 1), frozenset({9, 1})])
STEPS = st.tuples(st.sampled_from(["add", "discard"]), ITEMS) | st.tuples(
    st.sampled_from(["ior", "iand", "isub", "ixor", "or_", "and_", "sub", "xor", "pop", "rebuild"]),
    st.sets(ITEMS, max_size=40),
)
SETS = """
    class It:
        def __init__(self): self.all = {"k": [set()]}
        def use(self, change):
            self.all["k"][0] = change(self.all["k"][0])
            return repr(self.all)
"""


def changing(name, operand):
    def change(items):
        if name in ("add", "discard"):
            getattr(items, name)(operand)
        elif name == "rebuild":
            return set(items) | operand
        elif name != "pop":
            return getattr(operator, name)(items, operand)
        elif items:
            items.pop()
        return items

    return change


@settings(deadline=None, derandomize=True, max_examples=60)
@given(st.lists(STEPS, max_size=8))
def test_a_restored_set_keeps_its_order_through_further_changes(steps):
    process = Process(SETS)
    kept, restored = process.open(), process.open()
    for step in steps:
        said = kept.use(changing(*step))
        assert restored.use(changing(*step)) == said
        restored = process.open(restored.state)
        assert kept.use(lambda items: items) == restored.use(lambda items: items) == said


@settings(deadline=None, derandomize=True)
@given(st.lists(STEPS.filter(lambda step: step[0] != "pop"), max_size=8))
def test_an_ordered_set_has_the_items_of_a_built_in_one(steps):
    plain, ordered = set(), OrderedSet()
    for step in steps:
        plain, ordered = changing(*step)(plain), changing(*step)(ordered)
        assert plain == ordered == set(iter(ordered)) and len(list(ordered)) == len(plain)
        assert {1, 2} - ordered == {1, 2} - plain and frozenset() | ordered == plain


@pytest.mark.parametrize("kind", [OrderedSet, OrderedFrozenSet])
def test_an_ordered_set_travels_like_any_other(kind):
    items = kind([33, 3, 9])
    assert list(pickle.loads(pickle.dumps(items))) == list(copy.deepcopy(items)) == [33, 3, 9]
    assert codec_for(set[int]).encode(items, "it") == codec_for(set[int]).encode({3, 9, 33}, "it")
    assert codec_for(list[int]).encode(list(items.copy()), "it") == b"[33,3,9]"


def test_a_set_in_an_annotated_attribute_keeps_its_order():
    code = source(
        "@dataclasses.dataclass\nclass Days:\n    all: set[datetime.date]",
        "days: Days\ndef __init__(self):\n"
        "    self.days = Days({datetime.date(2027, 1, n) for n in range(1, 20)})",
        "self.days.all.pop(); return repr(self.days)",
    )
    said = answers(code, restoring=True)
    assert said == answers(code, restoring=False)
    assert said[0].endswith(said[1].partition("{")[2])


def test_outside_a_worker_a_closure_is_the_test_s_own():
    code = source(
        "def noting(seen): return lambda self, x: seen.append(x) or seen",
        "note = noting([])",
        "return self.note(x)",
    )
    process = Process(code, alone=False)
    assert [process.open().use(x) for x in "ab"] == [["a"], ["a", "b"]]
