"""Random classes and calls give the same answers whether or not the object is ever restored."""

import random

import pytest

from tests.workflow.processes import nodes, write

TYPES = """
import decimal, enum, fractions, logging, pathlib, sqlite3, types, typing, uuid, zoneinfo
import msgspec, pydantic

MADE = 0
def number():
    global MADE
    MADE += 1
    return MADE

class Colour(enum.Enum):
    RED, BLUE = 1, 2

class Plain:
    def __init__(self, a=None): self.a, self.number = a, number()

class Slotted:
    __slots__ = ("a", "b")
    def __init__(self, a=None): self.a = a

class Checked:
    def __init__(self, a=None): self.a = a
    a = property(lambda self: vars(self)["a"], lambda self, a: vars(self).update(a=a))
    def __getstate__(self): return {}

@dataclasses.dataclass
class Record:
    a: object = None
    def __post_init__(self): self.number = number()
    @functools.cached_property
    def notes(self): return []

@dataclasses.dataclass(frozen=True)
class Key:
    name: str
    tags: frozenset = frozenset()

class Model(pydantic.BaseModel):
    a: typing.Any = None
    number: int = pydantic.Field(default_factory=number)
    _b: typing.Any = None

class Packed(msgspec.Struct):
    a: typing.Any = None

class Pair(typing.NamedTuple):
    a: object
    b: object = 0

class Lines(list):
    def append(self, line): super().append(line); self.count = number()

DB = sqlite3.connect(":memory:")
DB.execute("create table notes (text)")

class Recent(logging.Handler):
    records = collections.deque(maxlen=3)
    def emit(self, record): self.records.append(record)

LOG = logging.getLogger("notes")
LOG.addHandler(Recent())

_table = None
def table():
    global _table
    if _table is None:
        _table = [[n, str(n) * 2000] for n in range(40)]
    return _table

def elsewhere(it, what, n):
    if what == 0:
        with DB: DB.execute("insert into notes values (?)", [str(n)])
    elif what == 1:
        with DB: DB.execute("delete from notes where rowid = ?", [n % 3])
    elif what == 2: LOG.error("%d of %s", n, [n])
    elif what == 3: ROWS.append(table()[n % 3])
    elif what == 4: it.row = table()[n % 3]
    elif what == 5: getattr(it, "row", [0])[0] += n
    rows = [*ROWS, getattr(it, "row", [0])]
    return [
        DB.execute("select rowid, text from notes").fetchall(),
        [record.getMessage() for record in Recent.records],
        [[row[0], *(row is each for each in table()[:3])] for row in rows] if n % 2 else None,
    ]

ROWS = []

def counter():
    total = []
    def count(more=None, seen={}):
        nonlocal total
        total = total if more is None else [total, more]
        return [total, seen]
    return count
"""
CODE = """
def parts(value):
    if isinstance(value, dict): return [*value, *value.values()]
    if isinstance(value, list | tuple | set | frozenset | collections.deque): return list(value)
    if isinstance(value, Packed | Slotted): return [getattr(value, n, "unset") for n in "ab"]
    if isinstance(value, Model): return [value.a, value.number, value._b]
    if isinstance(value, Plain | Checked | Record | Key | types.SimpleNamespace):
        return [*vars(value), *vars(value).values()]

def walk(roots):
    found, text, numbers = [roots], [], {}
    for value in found:
        if (inside := parts(value)) is None:
            text.append(repr(value))
        elif id(value) in numbers and not isinstance(value, tuple | frozenset):
            text.append(f"again {numbers[id(value)]}")
        else:
            numbers[id(value)] = len(text)
            name = type(value).__name__.replace("Ordered", "").lower()
            text.append(f"{name} of {len(inside)} {getattr(value, 'maxlen', '')}")
            if isinstance(value, set | frozenset) and not type(value).__name__.startswith("Ord"):
                inside.sort(key=repr)  # It is new, or as the import made it.
            found += inside
    return found[1:], text

def change(value, new, n):
    if isinstance(value, list | collections.deque):
        value.pop() if value and n % 3 == 0 else value.append(new)
    elif isinstance(value, dict):
        key = ["k", n % 3, Colour.RED, Key("k"), (1, "t")][n % 5]
        value.pop(key, None) if n % 7 == 0 else value.__setitem__(key, new)
    elif type(value) is set:
        # Until a set is first saved, text would take a place that depends on the process.
        value.add(n)
    elif isinstance(value, set):
        value.add([f"s{n % 9}", Key(f"k{n % 4}"), None, (n % 3, "t")][n % 4])
    elif isinstance(value, Record) and n % 2:
        value.notes.append(new)
    elif isinstance(value, Model | Slotted) and n % 2:
        setattr(value, "_b" if isinstance(value, Model) else "b", new)
    elif isinstance(value, Plain | Checked | Record | Model | Slotted | Packed):
        value.a = new
"""
ATOMS = [
    "0", "True", "0.0", "-0.0", "2**80", "float('nan')", "'text'", "'\\udc80'", "b'\\xff'", "None",
    "Colour.BLUE", "decimal.Decimal('1.50')", "fractions.Fraction(1, 3)", "uuid.UUID(int=7)",
    "pathlib.Path('a/b')", "datetime.timedelta(1, 2)", "range(3)", "1j", "Plain", "Key('a')",
    "datetime.datetime(2027, 3, 1, fold=1, tzinfo=datetime.timezone(datetime.timedelta(0), 'Z'))",
    "Key('b', frozenset({3}))", "set()", "{40, 8, 16}", "bytearray(2)",
]  # fmt: skip
HOLDERS = [
    "[{}, {}]", "({}, {})", "{{'a': {}, 2: {}}}", "Plain({})", "Slotted({})", "Checked({})",
    "Record({})", "Model(a={})", "Packed({})", "Pair({}, {})", "Lines([{}])",
    "collections.deque([{}], 300)", "collections.OrderedDict(b={}, a={})",
    "collections.defaultdict(list, a={})", "types.SimpleNamespace(a={})",
]  # fmt: skip


def expression(dice, names, depth=2):
    if names and dice.random() < 0.25:
        return dice.choice(names)
    if depth == 0 or dice.random() < 0.2:
        return dice.choice(ATOMS)
    return dice.choice(HOLDERS).format(*(expression(dice, names, depth - 1) for _ in "ab"))


def program(dice):
    """Lines that end in `# new` come with a deploy, which changes no answer."""
    names, lines = [], ["EARLIER = [Plain, {}]  # new", "other_count = counter()  # new"]
    for n in range(4):
        lines.append(f"G{n} = {expression(dice, names)}")
        names.append(f"G{n}")
    lines += ["count = counter()", "class It:", f"    kept = {expression(dice, names)}"]
    lines += ["    def __init__(self):", "        self.added = [[]]  # new"]
    for n in range(3):
        lines.append(f"        self.a{n} = {expression(dice, names)}")
        names.append(f"self.a{n}")
    made = ", ".join(f"lambda: {expression(dice, names[:4])}" for _ in range(8))
    return "\n".join(lines) + f"""
    def roots(self):
        own = {{name: value for name, value in vars(self).items() if name not in ("added", "row")}}
        return [G0, G1, G2, G3, It.kept, count(), list(own), list(own.values()), MADE]
    def use(self, x):
        other_count(self.added)  # new
        x, more = x
        for what, where, which in x:
            found = walk(self.roots())[0]
            new = found[which % len(found)] if which % 3 == 0 else [{made}][which % 8]()
            if what == 0: setattr(self, f"a{{where % 4}}:{{which % 2}}"[: 2 + where % 2 * 2], new)
            elif what == 1: vars(self).pop(f"a{{where % 4}}", None)
            elif what == 2: globals()[f"G{{where % 4}}"] = new
            elif what == 3: It.kept = new
            elif what == 4: count(new)
            else: change(found[where % len(found)], new, which)
        return [*walk(self.roots())[1], *(elsewhere(self, *each) for each in more)]
"""  # fmt: skip


@pytest.fixture(scope="module")
def two_nodes():
    with nodes(2) as started:
        yield started


@pytest.mark.parametrize("seed", range(40))
def test_a_restore_before_every_call_changes_no_answer(two_nodes, tmp_path, seed):
    dice = random.Random(seed)
    newer = TYPES + CODE + program(dice)
    older = "".join(line for line in newer.splitlines(True) if not line.endswith("# new\n"))
    calls = [
        [[dice.randrange(n) for n in (14, 1000, 1000)] for _ in range(dice.randrange(4))]
        for _ in range(6)
    ]
    more = random.Random(-seed - 1)
    calls = [[c, [[more.randrange(7), more.randrange(100)] for _ in "ab"]] for c in calls]
    write(tmp_path, main=older)
    steady = two_nodes[0].run(tmp_path, calls)[0]
    assert all(type(answer) is list for answer in steady), steady[-1]
    for deploy_at in (None, dice.randrange(1, len(calls))):
        write(tmp_path, main=older)
        state = None
        for n, call in enumerate(calls):
            if n == deploy_at:
                write(tmp_path, main=newer)
            [answer], state = two_nodes[n % 2].run(tmp_path, [call], state)
            assert answer == steady[n], f"call {n}, with a deploy before call {deploy_at}"
