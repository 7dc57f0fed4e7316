"""What is saved of an object loads again equal, or is refused when it is saved."""

import enum
import os
import platform
import queue
import random
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from contextvars import copy_context
from dataclasses import dataclass, field
from decimal import Decimal
from functools import cached_property, partial

import httpx
import pytest

import stoker
from stoker.errors import BadRequest
from stoker.workflow.calls import Parked
from stoker.workflow.objects.constructors import park_if_added
from stoker.workflow.objects.leftovers import note_temporary_files
from stoker.workflow.objects.lifecycle import Lifecycle, forget_classes
from stoker.workflow.rules import following
from tests.workflow.objects import finish, load, save


class Box:
    def __init__(self, **held):
        vars(self).update(held)


class Own(Box):
    def snapshot(self):
        return self.it

    def restore(self, saved):
        self.it = saved


def again(value, cls=Box):
    return load(cls, save(cls(it=value))).it


@dataclass(frozen=True)
class Role:
    name: object
    rights: object = frozenset()
    owner: object = field(default=None, compare=False, repr=False)


def grow(rng, cycles):
    """Hashable values that hold each other, and containers of those, in any order."""
    keys, others = [1, "a", None, Decimal("1.50")], []
    for _ in range(25):
        some = rng.sample(keys[-8:], 3)
        keys.append(rng.choice([frozenset(some), tuple(some), Role(*some[:2]), Role(0, some[0])]))
        others.append(rng.choice([set, list, dict.fromkeys])(some))
    for key in keys:
        if cycles and isinstance(key, Role):
            object.__setattr__(key, "owner", rng.choice(keys + others))
    return rng.sample(keys + others, 30)


@pytest.mark.parametrize("cycles", [False, True])
def test_nested_hashed_and_shared_values_load_equal(cycles):
    values = [grow(random.Random(seed), cycles) for seed in range(150)]
    for seed, (sent, back) in enumerate(zip(values, again(again(values)), strict=True)):
        is_equal = sent == back and back == sent
        assert is_equal, f"seed {seed}"


def test_a_partial_keeps_keywords_that_something_else_holds():
    limit = Decimal(500)
    box = Box(limit=limit, accounts=defaultdict(partial(dict, limit=limit, unit="EUR")))
    assert load(Box, save(box)).accounts["new"] == {"limit": 500, "unit": "EUR"}


class Status(enum.Enum):
    PAID = "paid"

    @classmethod
    def _missing_(cls, value):
        member = object.__new__(cls)
        member._name_, member._value_ = "UNKNOWN", value
        return member


def caught(source):
    try:
        exec(source, {"threading": threading})
    except Exception as error:
        return error


def chain_of(error):
    return repr((error, error.__cause__, error.__context__, error.__suppress_context__))


WHOLE = {
    "uname": (platform.uname, lambda it: it[:5]),
    "stat": (lambda: os.stat(__file__), lambda it: (it, it.st_mtime, it.st_mtime_ns)),
    "time": (lambda: time.strptime("+0200", "%z"), lambda it: (it, it.tm_gmtoff)),
    "made member": (lambda: Status("disputed"), lambda it: (it.name, it.value)),
    "cause": (lambda: caught("raise KeyError(1) from ValueError(2)"), chain_of),
    "context": (lambda: caught("try: 1 / 0\nfinally: raise KeyError(1)"), chain_of),
    "file": (lambda: caught("open('/no/such')"), lambda it: (str(it), it.errno, it.filename)),
    "timeout": (lambda: TimeoutError("late"), lambda it: (str(it), it.errno)),
    "text": (lambda: caught("b'a\\xff'.decode()"), lambda it: (str(it), it.start, it.object)),
    "attribute": (lambda: caught("threading.Lock().x"), lambda it: (str(it), it.name)),
    "syntax": (lambda: caught("1 +"), lambda it: (str(it), it.lineno)),
    "group": (lambda: ExceptionGroup("g", [OSError(2, "x")]), lambda it: repr((it, it.exceptions))),
}


@pytest.mark.parametrize("name", WHOLE)
def test_a_value_keeps_the_parts_that_its_base_lacks(name):
    make, look = WHOLE[name]
    assert look(again(value := make())) == look(value)


class Hasty:
    def __init__(self, *parts):
        self.parts, self._hash = parts, hash(parts)

    def __hash__(self):
        return self._hash


@pytest.mark.parametrize(
    ("make", "why"),
    [
        (lambda: sys.version_info, "cannot be made again"),
        (lambda: Hasty("a", int), "stores its hash"),
    ],
)
def test_what_would_not_load_equal_is_refused(make, why):
    with pytest.raises(BadRequest, match=why):
        save(Box(it=make()))


def test_a_stored_hash_that_every_node_agrees_on_is_saved():
    assert again(Hasty("a", 1, Status.PAID)).parts == ("a", 1, Status.PAID)


FREE, INDEX, LOCKED = Role("free"), Box(rows=[]), Box(rows=[], lock=threading.Lock())


def test_a_frozen_global_is_itself_until_a_deploy_changes_it(monkeypatch):
    state = save(Box(it=FREE))
    assert load(Box, state).it is FREE
    monkeypatch.setitem(globals(), "FREE", Role("trial"))
    forget_classes()
    assert load(Box, state).it == Role("free")


def test_a_classs_own_snapshot_is_saved_by_value(monkeypatch):
    monkeypatch.setattr(INDEX, "rows", ["one"])
    state = save(Own(it={"index": INDEX}))
    INDEX.rows = []
    assert load(Own, state).it["index"].rows == ["one"]
    with pytest.raises(BadRequest, match="lock"):
        save(Own(it=LOCKED))
    with following(4):
        assert again(LOCKED, Own) is LOCKED


def test_text_stands_for_a_cause_that_is_not_data():
    error = caught("raise ValueError('bad row') from KeyError(threading.Lock())")
    error.__context__, error.__cause__.__cause__ = error.__cause__, OSError(2, "gone")
    error.__cause__.__context__ = error.__cause__
    back = again(again(error))
    assert back.args == ("bad row",) and back.__context__ is back.__cause__
    assert str(back.__cause__).startswith("KeyError: <unlocked _thread.lock")
    assert "only its text" in str(back.__cause__) and back.__cause__.__cause__.errno == 2


def test_the_text_of_a_cause_is_made_without_reading_those_below_it():
    """That took over 30 s for a chain of 1,500."""
    read = []

    class Local(Exception):
        def __str__(self):
            read.append(self)
            raise RuntimeError("it has no text")

    error = last = ValueError()
    for _ in range(40):
        last.__cause__ = last = Local()
    assert "Local" in str(again(error).__cause__.__cause__)
    assert len(read) == len(set(read)) == 40


CLIENT, JOBS = httpx.Client(transport=httpx.BaseTransport()), queue.Queue()


def test_a_snapshot_names_a_global_client_but_not_a_queue():
    assert again({"api": CLIENT}, Own)["api"] is CLIENT
    with pytest.raises(BadRequest, match="return only data"):
        save(Own(it=JOBS))


class Desk(stoker.Workspace):
    pass


def test_a_workspace_may_hold_any_global():
    vars(desk := Desk()).update(api=CLIENT, own=LOCKED)
    back = load(Desk, save(desk))
    assert back.api is CLIENT and back.own is LOCKED


class Staging(Box):
    @cached_property
    def db(self):
        db = sqlite3.connect(self.path)
        db.execute("create table if not exists t(x)")
        db.execute("insert into t values (0)")
        return db


@pytest.mark.parametrize(
    "sql", ["insert into t values (1)", "create table u(x)", "pragma recursive_triggers = 1"]
)
def test_a_change_that_ends_with_a_cached_connection_is_refused(tmp_path, sql):
    state, lifecycle = save(Staging(path=str(tmp_path / "db"))), Lifecycle(Staging)
    held = finish(lifecycle.open(state, dict))
    finish(lifecycle.call(held, lambda it: it.db.execute(sql), {}))
    with pytest.raises(BadRequest, match="the call changed it"):
        finish(lifecycle.snapshot(held))
    held.instance.db.close()


@pytest.mark.skipif(sys.platform != "linux", reason="it needs GNU's stat")
@pytest.mark.parametrize("template", ["", "job.XXXXXX", "XXX-a.txt", "a$$-XXX", "$FORM", "$x.XXX"])
def test_a_path_that_the_call_got_from_mktemp_is_refused(tmp_path, monkeypatch, template):
    if subprocess.check_output(["stat", "-c", "%W", tmp_path]).strip() == b"0":
        pytest.skip("this file system does not record when a file was made")
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setenv("FORM", "from-outside.XXXX")
    monkeypatch.setenv("PYTEST_CURRENT_TEST", "")  # It would give the template away.
    held = finish((lifecycle := Lifecycle(Box)).open(None, dict))
    if template:  # As a guarded call does.
        (context := copy_context()).run(note_temporary_files, held.temporary)
    run = partial(context.run, subprocess.getoutput) if template else subprocess.getoutput
    held.instance.it = run(f"mktemp -dp {tmp_path} {template}") + "/file"
    with pytest.raises(BadRequest, match="temporary"):
        finish(lifecycle.snapshot(held))
    time.sleep(0.02)
    assert again(held.instance.it)  # It is older than this call, so it is not the call's own.


@pytest.mark.parametrize(
    "command",
    ["echo mktemp | grep mktemp >", "mv $(mktemp -p .)", "mv $(mktemp -p . job.XXXXXX)"],
)
def test_a_fixed_path_is_kept_though_the_command_has_mktemp(tmp_path, monkeypatch, command):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    held = finish((lifecycle := Lifecycle(Box)).open(None, dict))
    (context := copy_context()).run(note_temporary_files, held.temporary)
    held.instance.it = str(tmp_path / "report.txt")
    context.run(subprocess.check_call, f"{command} report.txt", shell=True, cwd=tmp_path)
    assert finish(lifecycle.snapshot(held))


class Fragile:
    """Its hash needs the very set that holds it."""

    def __hash__(self):
        return len(self.group)


def test_a_rehearsal_reads_even_the_last_snapshot_back(rehearse):
    app = stoker.App("fragile")

    @app.stateful
    class Holder:
        def fill(self) -> None:
            self.key = Fragile()
            self.key.group = "a"
            self.key.group = frozenset([self.key])

    @app.agent
    async def main() -> str:
        try:
            await Holder().fill()
        except stoker.CallFailed as error:
            return str(error)
        return "saved"

    assert "cannot be loaded again" in rehearse(app, main).result


COUNTERS = ["hits"]


class Tally:
    def __init__(self):
        for name in COUNTERS:
            setattr(self, name, 0)


def test_an_attribute_that_a_new_constructor_adds_by_setattr_parks():
    with pytest.raises(AttributeError) as missing:
        getattr(object.__new__(Tally), COUNTERS[0])
    with pytest.raises(Parked, match="hits"):
        park_if_added(missing.value, {"Tally": 1}, "tests")
