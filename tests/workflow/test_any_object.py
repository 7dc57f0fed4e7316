"""Random classes and calls answer as in plain Python, on any node, until a call is refused."""

import random

import pytest

from tests.workflow.processes import nodes, write

TYPES = """
import decimal, enum, fractions, pathlib, types, typing, uuid, zoneinfo
import msgspec, pydantic

number = functools.partial(int, "7")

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
            if isinstance(value, set | frozenset): inside.sort(key=repr)
            found += inside
    return found[1:], text

def change(value, new, n):
    if isinstance(value, list | collections.deque):
        value.pop() if value and n % 3 == 0 else value.append(new)
    elif isinstance(value, dict):
        key = ["k", n % 3, Colour.RED, Key("k"), (1, "t")][n % 5]
        value.pop(key, None) if n % 7 == 0 else value.__setitem__(key, new)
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
    lines = ["EARLIER = [Plain, {}]  # new", f"G = {expression(dice, [])}", "count = counter()"]
    lines += ["class It:", f"    kept = {expression(dice, ['G'])}"]
    lines += ["    def __init__(self):", "        self.added = [[]]  # new"]
    for n in range(3):
        lines.append(f"        self.a{n} = {expression(dice, [f'self.a{k}' for k in range(n)])}")
    made = ", ".join(f"lambda: {expression(dice, [])}" for _ in range(8))
    return "\n".join(lines) + f"""
    def roots(self, outside):
        own = {{name: value for name, value in vars(self).items() if name != "added"}}
        return [list(own), list(own.values()), *[G, It.kept, count()] * outside]
    def use(self, x):
        for what, where, which, outside in x:
            found = walk(self.roots(outside))[0]
            new = found[which % len(found)] if which % 3 == 0 else [{made}][which % 8]()
            if what == 0: setattr(self, f"a{{where % 4}}:{{which % 2}}"[: 2 + where % 2 * 2], new)
            elif what == 1: vars(self).pop(f"a{{where % 4}}", None)
            elif what == 2 and outside: globals()["G"] = new
            elif what == 3 and outside: It.kept = new
            elif what == 4 and outside: count(new)
            else: change(found[where % len(found)], new, which)
        return walk(self.roots(True))[1]
"""  # fmt: skip


@pytest.fixture(scope="module")
def two_nodes():
    with nodes(2) as started:
        yield started


@pytest.mark.parametrize("strays", [False, True], ids=["on self", "anywhere"])
@pytest.mark.parametrize("seed", range(30))
def test_no_move_and_no_deploy_changes_an_answer(two_nodes, tmp_path, seed, strays):
    dice = random.Random(2 * seed + strays)
    newer = TYPES + CODE + program(dice)
    older = "".join(line for line in newer.splitlines(True) if not line.endswith("# new\n"))

    def change():
        return [*map(dice.randrange, (14, 1000, 1000)), strays and dice.random() < 0.6]

    calls = [[change() for _ in range(dice.randrange(5))] for _ in range(6)]
    write(tmp_path, main=older)
    plain, state, deploy_at = two_nodes[0].plainly(tmp_path, calls), None, dice.randrange(1, 9)
    for n, call in enumerate(calls):
        if n == deploy_at:
            write(tmp_path, main=newer)
        [answer], state = two_nodes[n % 2].run(tmp_path, [call], state)
        if strays and str(answer).startswith("BadRequest"):
            assert "`main." in answer
            break
        assert answer == plain[n], f"call {n}, with a deploy before call {deploy_at}"
