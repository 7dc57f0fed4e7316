"""Objects whose snapshots are recorded, and a process that serves one call of one of them.

python -m tests.formats.keeping CLASS [SNAPSHOT_IN_HEX]
"""

import asyncio
import json
import os
import random
import sys
from collections import Counter, OrderedDict, defaultdict
from dataclasses import dataclass, field
from datetime import date
from enum import Enum

from pydantic import BaseModel

import stoker
from stoker.protocol.steps import Invoke, Run, Target
from stoker.sandbox.execution import execute
from stoker.sandbox.jobs import Prepare
from stoker.workflow.objects.lifecycle import claim_process

app = stoker.App("keeping")


class Colour(Enum):
    RED = "red"


@dataclass
class Line:
    day: date
    colour: Colour
    tags: set[str] = field(default_factory=set)


class Order(BaseModel):
    items: list[int] = []


@app.stateful
class Records:
    lines: list[Line]
    order: Order

    def __init__(self) -> None:
        self.lines, self.order, self.draft = [], Order(), "unsent"
        self.first = self.second = [(1, b"\xff", 2**70)]
        self.counts, self.groups, self.recent = Counter(), defaultdict(list), OrderedDict(a=1, b=2)

    async def step(self) -> str:
        n = len(self.lines)
        self.lines.append(Line(date(2001, 2, n + 1), Colour.RED, {"t"}))
        self.lines[-1].note = n
        self.order.items.append(n)
        self.first.append(n)
        self.counts["calls"] += 1
        self.groups[n].append(n)
        self.recent.move_to_end(next(iter(self.recent)))
        if hasattr(self, "draft"):
            del self.draft
            n = "sent"
        lines = [(str(each.day), each.colour.name, [*each.tags], each.note) for each in self.lines]
        tables = [list(each.items()) for each in (self.counts, self.groups, self.recent)]
        return repr([n, lines, self.order.items, self.second, tables])


def adopt(it, outside):
    it.total, it.log, it.header = outside["TOTAL"], outside["LOG"], outside["header"]
    [it.count] = [value for name, value in outside.items() if name.endswith(".count")]
    it.seen = outside["Outside.seen"]
    it.stage = outside["<environment>"][b"KEEPING_STAGE"].decode()
    it.dice = random.Random()
    it.dice.setstate(outside["<random>"])


@app.stateful(adopt=adopt)
class Outside:
    """Up to format 3 it kept all this in globals, a closure, its class and the process."""

    seen: dict[int, str]
    """Format 2 saved it as JSON, by this annotation."""

    def __init__(self) -> None:
        self.total, self.log, self.header, self.count = 0, [], "", 0
        self.seen, self.stage, self.dice = {}, "none", random.Random(5)

    async def step(self) -> str:
        self.total += 10
        self.count += 1
        self.log.append(self.count)
        self.seen[self.total], self.stage = self.stage, f"stage {self.total}"
        before, self.header = self.header, f"Bearer {os.environ['KEEPING_API_KEY']}"
        return repr([self.total, self.log, self.seen, before, self.dice.random()])


@app.stateful
class SavesItself:
    def __init__(self) -> None:
        self.text = ""

    def snapshot(self) -> bytes:
        return self.text.encode()

    def restore(self, saved: bytes) -> None:
        self.text = saved.decode()

    async def step(self) -> str:
        self.text += "x"
        return self.text


async def serve(name, state=None):
    claim_process()
    target = Target("object", 1, 1, b"{}", "", state and bytes.fromhex(state))
    invoke = Invoke(f"{name}.step", b"{}", app.version, target)
    run = Run("box", "key", 0, 1, 1, "session", invoke, None, None)
    prepare = Prepare.RESTORE if state else Prepare.CONSTRUCT
    result = await execute(app, {}, run, prepare, lambda _: None)
    print(json.dumps([json.loads(result.value), result.state and result.state.hex()]))


if __name__ == "__main__":
    asyncio.run(serve(*sys.argv[1:]))
