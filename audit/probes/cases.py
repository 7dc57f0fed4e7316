"""Ordinary mistakes and habits in an app's code, for the probes in `silence.py`."""

import asyncio
import contextlib
import csv
import decimal
import enum
import hashlib
import importlib
import itertools
import json
import mimetypes
import os
import random
import resource
import signal
import string
import subprocess
import sys
import threading
import time
from collections import deque
from contextvars import ContextVar
from dataclasses import dataclass
from email.message import EmailMessage
from typing import Any, ClassVar
from xml.etree import ElementTree

import stoker

app = stoker.App("cases")
model = app.model("mock")
EDITION = 1
"""A probe changes this line on disk while the host runs."""


@dataclass
class Cart:
    items: int


class Journal:
    def __init__(self):
        self.lines, self.log = [], open(os.devnull, "a")  # noqa: SIM115


_lines: list[int] = []
_best: int | None = None
_carts = {}
_dice = random.Random(1)
_journal = Journal()
_large = ["x" * 100] * 20_000
_bytes = bytearray(2 << 20)
_lazy = None
_add = _lines.append
_tickets = itertools.count()
_local = threading.local()
_context = ContextVar("context", default=0)
_api_key = ""


class Colour(enum.Enum):
    RED = 1


def _counter():
    total = 0

    def add(n):
        nonlocal total
        total += n
        return total

    return add


_total = _counter()


def _table():
    global _lazy
    if _lazy is None:
        _lazy = list(range(50_000))
    return _lazy


@app.stateful
class Habits:
    """Each public method but `fail` keeps its state in another kind of place."""

    seen: ClassVar[list[int]] = []
    digest = hashlib.sha256()
    tree = ElementTree.Element("root")
    mail = EmailMessage()

    def __init__(self) -> None:
        self.numbers, self.recent = set(range(0, 400, 8)), deque(maxlen=2)
        self.rows = [[0]] * 2

    async def fail(self) -> None:
        """So that the next call restores the object."""
        raise ValueError

    async def set_order(self, n: int) -> Any:
        self.numbers -= set(range(300))
        self.numbers.add(64 * n)
        return list(self.numbers)

    async def bounded_deque(self, n: int) -> Any:
        self.recent.append(n)
        return list(self.recent)

    async def two_names(self, n: int) -> Any:
        self.rows[0].append(n)
        return self.rows[1]

    async def class_list(self, n: int) -> Any:
        Habits.seen.append(n)
        return self.seen

    async def class_hash(self, n: int) -> Any:
        self.digest.update(bytes(n))
        return self.digest.hexdigest()

    async def class_tree(self, n: int) -> Any:
        ElementTree.SubElement(self.tree, "leaf")
        return len(self.tree)

    async def class_mail(self, n: int) -> Any:
        self.mail["X-Number"] = str(n)
        return len(self.mail)

    async def global_list(self, n: int) -> Any:
        _lines.append(n)
        return _lines

    async def global_maximum(self, n: int) -> Any:
        global _best
        if _best is None or n > _best:
            _best = n
        return _best

    async def global_dict_of_records(self, n: int) -> Any:
        _carts[str(n)] = Cart(n)
        return len(_carts)

    async def global_dice(self, n: int) -> Any:
        return _dice.random()

    async def global_with_a_log(self, n: int) -> Any:
        _journal.lines.append(n)
        return _journal.lines

    async def environment(self, n: int) -> Any:
        os.environ["TRAIL"] = os.environ.get("TRAIL", "") + str(n)
        return os.environ["TRAIL"]

    async def environment_named_like_a_secret(self, n: int) -> Any:
        os.environ["PAGE_TOKEN"] = os.environ.get("PAGE_TOKEN", "Cursor-aB") + str(n)
        return os.environ["PAGE_TOKEN"]

    async def global_named_like_a_secret(self, n: int) -> Any:
        global _api_key
        if not _api_key:
            _api_key = f"issued-to-{n}"
        return _api_key

    async def removed_variable(self, n: int) -> Any:
        return os.environ.pop("PYTHONPATH", None) is None

    async def folder(self, n: int) -> Any:
        os.chdir("/usr" if n == 3 else "..")
        return os.getcwd()

    async def umask(self, n: int) -> Any:
        before = os.umask(n)
        return n == 3 or before

    async def import_path(self, n: int) -> Any:
        sys.path.append(f"/none/{n}")
        return sys.path[-3:]

    async def time_zone(self, n: int) -> Any:
        before = time.strftime("%H", time.localtime(0))
        os.environ["TZ"] = f"AAA-{n}"
        time.tzset()
        return before

    async def through_globals(self, n: int) -> Any:
        globals()["_unnamed"] = globals().get("_unnamed", 0) + n
        return globals()["_unnamed"]

    async def library_attribute(self, n: int) -> Any:
        string.tally = getattr(string, "tally", 0) + n
        return string.tally

    async def library_class(self, n: int) -> Any:
        json.JSONEncoder.item_separator += " " * n
        return json.JSONEncoder.item_separator

    async def library_table(self, n: int) -> Any:
        mimetypes.suffix_map[f".{n}"] = ".txt"
        return len(mimetypes.suffix_map)

    async def csv_limit(self, n: int) -> Any:
        return csv.field_size_limit(n)

    async def decimal_precision(self, n: int) -> Any:
        decimal.getcontext().prec += n
        return decimal.getcontext().prec

    async def enum_member(self, n: int) -> Any:
        Colour.RED.uses = getattr(Colour.RED, "uses", 0) + n
        return Colour.RED.uses

    async def large_edit(self, n: int) -> Any:
        _large[7777 + n] = str(n) * 100
        return [each[0] for each in _large[7777:7782]]

    async def large_bytes(self, n: int) -> Any:
        _bytes[1_000_000 + n] = n
        return sum(_bytes)

    async def loaded_table(self, n: int) -> Any:
        table = _table()
        table[30_000] += n
        return table[30_000]

    async def bound_method(self, n: int) -> Any:
        _add(n)
        return len(_add.__self__)

    async def closure(self, n: int) -> Any:
        return _total(n)

    async def counter(self, n: int) -> Any:
        return next(_tickets)

    async def thread_local(self, n: int) -> Any:
        _local.total = getattr(_local, "total", 0) + n
        return _local.total

    async def context_variable(self, n: int) -> Any:
        _context.set(_context.get() + n)
        return _context.get()

    async def seeded_dice(self, n: int) -> Any:
        if n == 3:
            random.seed(7)
        return random.random()


@app.agent
async def keep(habit: str, restoring: bool) -> Any:
    habits, answers = Habits(), []
    for n in (3, 1, 2):
        try:
            answers.append(await getattr(habits, habit)(n))
        except stoker.CallFailed as error:
            return error.kind
        if restoring:
            await asyncio.gather(habits.fail(), return_exceptions=True)
    return answers


@app.tool
async def fail(after_s: float = 0) -> str:
    await asyncio.sleep(after_s)
    raise ValueError("lost")


@app.tool
async def succeed(given: Any = None) -> None:
    pass


async def _give_up_on_a_shield():
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(asyncio.shield(fail(0.5)), 0.05)


OVERSIGHTS = {
    "a call": fail,
    "an argument": lambda: succeed(fail()),
    "a chat's part": lambda: model.chat().add(fail()),
    "an event": lambda: stoker.emit([fail()]),
    "a child's call": lambda: overlook("a call"),
    "a gather": lambda: asyncio.gather(succeed(), fail(0.2)),
    "a wait": lambda: asyncio.create_task(asyncio.wait([fail()])),
    "a shield": lambda: asyncio.create_task(_give_up_on_a_shield()),
    "a timer's call": lambda: asyncio.get_running_loop().call_later(0.01, fail),
    "a callback that raises it": lambda: fail().add_done_callback(lambda done: done.result()),
}


@app.agent
async def overlook(what: str) -> None:
    OVERSIGHTS[what]()
    await asyncio.sleep(0.2)


MESSES = {
    "limits its open files": lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (30, 30)),
    "ignores SIGCHLD": lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN),
    "changes the environment": lambda: os.environ.update(PATH="/none"),
    "closes its output": lambda: sys.stdout.close(),
    "lowers its priority": lambda: os.nice(19),
    "changes its umask": lambda: os.umask(0o777),
    "changes its folder": lambda: os.chdir("/"),
    "limits recursion": lambda: sys.setrecursionlimit(200),
}


@app.tool
async def make_a_mess(what: str) -> None:
    MESSES[what]()


@app.tool
async def look_around() -> list[Any]:
    await asyncio.sleep(0.3)
    os.umask(umask := os.umask(0))
    code = subprocess.run(["sh", "-c", "exit 3"]).returncode  # noqa: ASYNC221
    files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return [code, files, umask, os.nice(0), os.getcwd(), sys.stdout.closed, sys.getrecursionlimit()]


@app.agent
async def untidy(what: str) -> None:
    await make_a_mess(what)


@app.agent
async def neighbour() -> list[str]:
    """Uses every warm worker."""
    return sorted(set(map(str, await asyncio.gather(*(look_around() for _ in range(12))))))


@app.agent
async def ask(text: str) -> str:
    try:
        return await model.ask(text, max_tokens=500)
    except stoker.CallFailed as error:
        return error.kind


@app.agent
async def edition() -> int:
    """Computes for long enough to be moved, if its message says so."""
    sum(n * n for n in range(await stoker.receive(int)))
    return EDITION


@app.agent
async def late_edition() -> int:
    return importlib.import_module("late_edition").EDITION
