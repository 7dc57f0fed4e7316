"""The audited app. `AUDIT_VERSION=2` deploys a version whose agents make different calls."""

import asyncio
import contextlib
import inspect
import json
import os
import random
from types import SimpleNamespace
from typing import Any

import stoker
from audit.kin import Family
from audit.moves import Moves
from audit.record import note
from audit.steps import Attempt
from audit.witness import Talk, Witness

Values = list[str]
CAN_LEND = not os.environ.get("AUDIT_UPGRADING")
"""An earlier release cannot pass an object to a child."""


_LINES: list[str] = []
"""The state of a `Diary`."""


async def _write(lines, label, inputs, seconds, fail, leave):
    """It changes the state first, so that a failed or cancelled call could leave a trace."""
    attempt = Attempt(label, inputs, lines)
    lines.append(attempt.value)
    attempt.leave(leave)
    await attempt.wait(seconds)
    return attempt.end(fail=fail)


class _SavesItself:
    """It keeps its process, and whatever its calls leave running there."""

    async def write(
        self, label: str, inputs: Values, seconds: float, fail: bool, leave: str
    ) -> str:
        return await _write(self.lines, label, inputs, seconds, fail, leave)

    def snapshot(self) -> bytes:
        return json.dumps(self.lines).encode()

    def restore(self, saved: bytes) -> None:
        self.lines[:] = json.loads(saved)


def _sharing(app):
    """A release from before this option shares its workers unasked."""
    return {"shared": True} if "shared" in inspect.signature(app.tool).parameters else {}


def _add_objects(app, shared):
    class Notes:
        """A call of it that leaves something running is refused, and must leave no trace."""

        def __init__(self) -> None:
            self.lines: list[str] = []

        async def write(
            self, label: str, inputs: Values, seconds: float, fail: bool, leave: str
        ) -> str:
            return await _write(self.lines, label, inputs, seconds, fail, leave)

    class Board(_SavesItself):
        def __init__(self) -> None:
            self.lines: list[str] = []

    for cls in (Notes, Board):
        cls.__name__ = cls.__qualname__ = "Shared" * shared + cls.__name__
    return [app.stateful(**_sharing(app) if shared else {})(cls) for cls in (Notes, Board)]


def _add_steps(app):
    async def work(
        label: str, inputs: Values, seconds: float, size: int, fail: float, leave: str = ""
    ) -> str:
        attempt = Attempt(label, inputs)
        attempt.leave(leave)
        await attempt.wait(seconds)
        return attempt.end(size, random.random() < fail)

    @app.tool
    def grind(label: str, inputs: Values, seconds: float, size: int, fail: float) -> str:
        attempt = Attempt(label, inputs)
        attempt.block(seconds)
        return attempt.end(size, random.random() < fail)

    @app.stateful
    class Diary(_SavesItself):
        """Its state is a global."""

        lines = _LINES

    @app.stateful
    class Folder:
        """It is not async, and has its own snapshots and a child process."""

        def __init__(self) -> None:
            self.lines: list[str] = []

        def write(self, label: str, inputs: Values, seconds: float, fail: bool, leave: str) -> str:
            attempt = Attempt(label, inputs, self.lines)
            self.lines.append(attempt.value)
            attempt.leave("" if leave in ("timer", "task") else leave)
            attempt.delegate(seconds)
            return attempt.end(fail=fail)

        def snapshot(self) -> bytes:
            return json.dumps(self.lines).encode()

        def restore(self, saved: bytes) -> None:
            self.lines = json.loads(saved)

    notes, boards = zip(_add_objects(app, False), _add_objects(app, True), strict=True)
    return SimpleNamespace(
        work=app.tool(work),
        shared_work=app.tool(name="shared_work", **_sharing(app))(work),
        grind=grind,
        plain_classes=notes,
        classes=[*notes, *notes, Folder],
        outward_classes=[*boards, Diary],
    )


def _add_borrower(app, parts, kind):
    @app.agent(name=f"borrow{kind.__name__}")
    async def borrower(name: str, box: kind) -> str:
        await Moves(Witness(name), parts).borrow(box)
        note("made", value=(value := f"{name}#{stoker.uuid().hex[:10]}"), fail=False, own=True)
        return value

    return borrower


def build(version, previous=()):
    app = stoker.App("audit", version=version, previous=previous)
    parts = _add_steps(app)
    parts.model = app.model("mock", temperature=0.5)
    lendable = [*parts.outward_classes[:2], *parts.plain_classes] if CAN_LEND else []
    parts.borrowers = {kind: _add_borrower(app, parts, kind) for kind in lendable}

    @app.agent
    async def helper(name: str, given: str, chat: stoker.Chat, messages: list[Any]) -> str:
        me = Witness(name)
        note("given", label=name, inputs=[given])
        moves = Moves(me, parts, Talk(me, chat, messages))
        me.emit(values=await moves.turn(), ref=moves.tool())
        value = f"{name}#{stoker.uuid().hex[:10]}"
        note("made", value=value, fail=False, own=True)
        return value

    @app.agent
    async def kin(name: str, given: str, fate: str, depth: int, width: int, life: int = 0) -> str:
        me = Witness(f"{name}/life{life}" if life else name)
        note("given", label=me.name, inputs=[given])
        return await Family(Moves(me, parts)).live(name, fate, depth, width, life)

    parts.helper, parts.kin = helper, kin

    @app.agent
    async def desk(
        session: str, rival: int = 0, life: int = 0, heard: int = 0, held: str = ""
    ) -> Any:
        """Answers each message with an event, until one says `bye`. Restarts now and then."""
        me = Witness(f"{session}/v{version}.{life}")
        moves = Moves(me, parts)
        try:
            for _ in range(me.dice.randint(2, 60 if session.startswith("marathon") else 8)):
                message, held = held or await _receive(me.dice.choice([None, None, 0.3])), ""
                heard += 1
                if message.startswith("bye"):
                    return {"heard": heard, "rival": rival, "value": await moves.tool(seconds=0)}
                values = await moves.turn()
                me.emit(answer=message, heard=heard, rival=rival, values=values, ref=moves.tool())
            held = await _glance(me.dice.choice([0, 0.02, 0.05, 0.1, 0.3]))
        except asyncio.CancelledError:
            me.emit(farewell=await moves.tool(seconds=0))
            raise
        stoker.restart(session, rival, life + 1, heard, held)

    app.agent(tally)
    return app


async def tally() -> None:
    """Repeats one number, and after it only text."""
    kind = int
    while True:
        with contextlib.suppress(stoker.CallFailed):
            stoker.emit(await stoker.receive(kind))
            kind = str


async def _glance(seconds):
    """A receive that is given up just before a restart, perhaps as its message arrives."""
    message = stoker.receive(str)
    await asyncio.wait([message], timeout=seconds)
    if message.done():
        return message.result()
    message.cancel()
    return ""


async def _receive(patience_s):
    for _ in range(3):
        try:
            async with asyncio.timeout(patience_s):
                return await stoker.receive(str)
        except TimeoutError:
            pass
    return await stoker.receive(str)


app = build("2", [build("1")]) if os.environ.get("AUDIT_VERSION") == "2" else build("1")
