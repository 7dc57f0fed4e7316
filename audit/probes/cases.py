"""Ordinary mistakes and habits in an app's code, for the probes in `silence.py`."""

import asyncio
import contextlib
import hashlib
import os
import random
import resource
import signal
import subprocess
import sys
from collections import deque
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
