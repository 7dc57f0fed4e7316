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
from typing import ClassVar

from pydantic import BaseModel

import stoker
from stoker.protocol.steps import Invoke, Run, Target
from stoker.sandbox.execution import execute
from stoker.sandbox.jobs import Prepare
from stoker.workflow.objects.lifecycle import claim_process

app = stoker.App("keeping")
LOG = []
TOTAL = 0
header = ""


class Colour(Enum):
    RED = "red"


@dataclass
class Line:
    day: date
    colour: Colour
    tags: set[str] = field(default_factory=set)


class Order(BaseModel):
    items: list[int] = []


def make_counter():
    count = 0

    def counter():
        nonlocal count
        count += 1
        return count

    return counter


next_number = make_counter()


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


@app.stateful
class Outside:
    seen: ClassVar[dict[int, str]] = {}

    def __init__(self) -> None:
        random.seed(5)

    async def step(self) -> str:
        global TOTAL, header
        TOTAL += 10
        LOG.append(next_number())
        Outside.seen[TOTAL] = os.environ.get("KEEPING_STAGE", "none")
        os.environ["KEEPING_STAGE"] = f"stage {TOTAL}"
        before, header = header, f"Bearer {os.environ['KEEPING_API_KEY']}"
        return repr([TOTAL, LOG, self.seen, before, random.random()])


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
