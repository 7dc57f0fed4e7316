import datetime
import enum
import subprocess
import sys
import textwrap
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import pydantic
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

import stoker
from stoker.protocol.outcomes import Retry
from stoker.workflow.encoding.codecs import codec_for
from stoker.workflow.loading import load_app
from stoker.workflow.tooling import Step, find_routine, result_of, running
from tests.workflow.objects import load, save


class Colour(enum.Enum):
    RED = "red"


class Login(pydantic.BaseModel):
    keys: list[pydantic.SecretStr] = []
    tries: int = pydantic.Field(0, exclude=True)
    seen: list[str] = pydantic.Field([], exclude=True)


class Cat(pydantic.BaseModel):
    name: str = pydantic.Field(alias="Name")
    born: datetime.date | None = None
    tags: set[str] = set()


class Dog(pydantic.BaseModel):
    barks: bool


@dataclass
class Home:
    cats: list[Cat]
    colour: Colour = Colour.RED
    raw: bytes = b""


@dataclass
class Mansion(Home):
    rooms: int = 9


@dataclass(eq=False)
class Plain:
    value: Any = field(default=None)


@dataclass(frozen=True, slots=True)
class Bag:
    items: frozenset[str]


TOM = Cat(Name="Tom", born=datetime.date(2020, 1, 2), tags={"b", "a"})


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        (Home, Home([TOM], raw=b"\xff")),
        (Cat | None, TOM),
        (list[Cat | Dog], [TOM, Dog(barks=True)]),
        (dict[int, tuple[str, float]], {1: ("é", 0.1)}),
        (set[str], {"x", "y"}),
        (dict[int, set[str]], {2: {"x", "y"}, 1: set()}),
        (Path, Path("a/b")),
        (int, 1 << 80),
    ],
)
def test_values_keep_their_annotated_types(kind, value):
    codec = codec_for(kind)
    assert codec.decode(codec.encode(value, "it"), "it") == value
    assert codec.schema()


@pytest.mark.parametrize(
    ("kind", "value", "words"),
    [
        (Any, Home([]), "a Home would come back as a dict"),
        (Any, {1: 2}, "the key 1"),
        (Any, [b"x"], "a bytes would come back as a str"),
        (Any, {"a": {1}}, "a set would come back as a list"),
        (set, {1, b"x"}, "a bytes would come back as a str"),
        (set[float | None], {float("nan")}, "nan is not a JSON number"),
        (Any, float("nan"), "nan is not a JSON number"),
        (Plain, Plain(Colour.RED), "a Colour would come back as a str"),
        (Home, Mansion([]), "a Mansion would come back as a Home"),
        (Login, Login(keys=["hunter2"]), "holds a secret"),
        (Login, Login(tries=3), "`tries` of a Login would come back with another value"),
        (Login, Login(seen=["a"]), "`seen` of a Login"),
        (int, "1", "Expected `int`"),
        (Cat, {"Name": 1}, "validation error"),
        (str, "\ud800", "cannot be encoded"),
        (Any, object(), "is not JSON"),
    ],
)
def test_a_value_that_would_change_is_refused(kind, value, words):
    with pytest.raises(stoker.BadRequest, match=words):
        codec_for(kind).encode(value, "it")


def test_sets_are_encoded_alike_in_every_process():
    letters = set("zyxwvutsrq")
    assert b'["q","r","s","t","u"' in codec_for(set[str]).encode(letters, "it")
    assert b'["q","r","s","t","u"' in codec_for(Bag).encode(Bag(frozenset(letters)), "it")
    assert b'["q","r","s","t","u"' in codec_for(Cat).encode(Cat(Name="", tags=letters), "it")


KEYS = st.none() | st.booleans() | st.integers() | st.text() | st.binary()
PLAIN = st.recursive(
    KEYS | st.floats(allow_nan=False) | st.sets(KEYS) | st.frozensets(KEYS),
    lambda inner: st.lists(inner) | st.tuples(inner, inner) | st.dictionaries(KEYS, inner),
    max_leaves=10,
)


@settings(deadline=None, suppress_health_check=[HealthCheck.too_slow])
@given(PLAIN)
def test_plain_attributes_come_back_exactly(value):
    back = load(Plain, save(Plain(value))).value
    assert back == value and repr(back) == repr(value)
    assert type(back) is type(value) or type(value) in (set, frozenset)
    assert isinstance(back, type(value))


old = stoker.App("shop", version="1")
app = stoker.App("shop", version="2", previous=[old])


@old.tool
def whoami() -> str:
    return stoker.step().key


@app.stateful
class Shelter:
    home: Home

    def __init__(self, colour: Colour) -> None:
        self.home, self.visits = Home([], colour), 0

    async def admit(self, cat: Cat) -> int:
        self.home.cats.append(cat)
        return len(self.home.cats)

    async def spoil(self) -> None:
        self.visits = iter([])


async def test_a_tool_runs_on_its_own_version_and_knows_its_step():
    routine = find_routine(app, "whoami", "1")
    with running(Step("key", "box", "s", 1)):
        assert routine.isolated and await routine.call(b"{}") == b'"key"'
    for version in ("2", "3"):
        with pytest.raises(stoker.NotFound):
            find_routine(app, "whoami", version)


async def test_an_object_is_saved_and_restored_with_its_types():
    admit, state = find_routine(app, "Shelter.admit", "2"), None
    for count in (b"1", b"2"):
        shelter = await admit.open(b'{"colour":"red"}', state)
        assert await admit.call(b'{"cat":{"Name":"Tom"}}', shelter) == count
        state = await admit.snapshot(shelter)
    assert load(Shelter, state).home == Home([Cat(Name="Tom")] * 2) and not admit.isolated
    await find_routine(app, "Shelter.spoil", "2").call(b"{}", shelter)
    with pytest.raises(stoker.BadRequest, match=r"Shelter\.visits cannot be saved") as caught:
        await admit.snapshot(shelter)
    assert result_of(caught.value).retry is Retry.NEVER


@pytest.mark.parametrize(
    ("body", "words"),
    [
        ("app = 1", "holds no stoker.App"),
        ("a, b = stoker.App('a'), stoker.App('b')", "several apps"),
        ("1 / 0", "ZeroDivisionError.*line 2"),
        ("@stoker.App('a').agent\ndef f(): ...", "async def"),
        ("@stoker.App('a').tool\ndef f(*args): ...", "stored by name"),
        ("app = stoker.App('a')\n@app.tool\ndef f(x: 'Nope'): ...", "annotations of f"),
        ("stoker.App('a').model('m', timeout=0)", "timeout must be"),
    ],
)
def test_a_broken_app_is_refused_with_its_cause(tmp_path, monkeypatch, body, words):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "broken.py").write_text("import stoker\n" + textwrap.dedent(body))
    with pytest.raises(stoker.ConfigError, match=words):
        load_app(str(tmp_path / "broken.py"))


@pytest.mark.parametrize("spec", [".", "../folder", "app.txt/", ""])
def test_a_folder_is_not_an_app(spec):
    with pytest.raises(stoker.ConfigError, match="PACKAGE"):
        load_app(spec)


def test_an_apps_own_module_outranks_an_installed_one(tmp_path):
    (tmp_path / "h2.py").write_text("NAME = 'mine'")
    (tmp_path / "main.py").write_text("import h2, stoker\napp = stoker.App(h2.NAME)")
    script = "import sys, stoker.workflow.loading as it; print(it.load_app(sys.argv[1]).name)"
    said = subprocess.check_output([sys.executable, "-c", script, tmp_path / "main.py"], text=True)
    assert said == "mine\n"


def test_every_export_exists():
    assert all(getattr(stoker, name) for name in stoker.__all__)
    assert sorted(" ".join(stoker._HOMES.values()).split()) == sorted(stoker.__all__)
