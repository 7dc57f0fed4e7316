"""Runs the `stoker` command as real processes."""

import re
import sys

import pytest

from stoker.client import AsyncClient
from stoker.cluster.machine.processes import ChildProcess

APP = """
import stoker

app = stoker.App("tally")
coder = app.model("coder")

@app.tool
def double(n: int) -> int:
    return 2 * n

@app.agent
async def tally(ask: bool) -> int:
    total = 0
    if ask:
        assert await coder.chat().ask("Hello")
    while n := await stoker.receive(int):
        total += await double(n)
        stoker.emit(total)
    return total
"""


@pytest.fixture
def stoker(tmp_path, monkeypatch):
    """Starts the command in a folder that holds the app."""
    (tmp_path / "app.py").write_text(APP)
    monkeypatch.chdir(tmp_path)
    children = []

    def start(*args, env=None):
        log = tmp_path / f"{len(children)}.log"
        children.append(ChildProcess([sys.executable, "-m", "stoker", *args], log, env))
        return children[-1]

    yield start
    for child in children:
        child.kill()


@pytest.fixture
def ended(until):
    async def wait(child):
        await until(lambda: child.exit_code is not None)
        return child.exit_code, child.log_tail()

    return wait


@pytest.fixture
def ready(until):
    """Waits for a command to serve, and returns its URL."""

    async def wait(child):
        def said():
            assert child.exit_code is None, child.log_tail()
            return re.search(r"Ready at (\S+)\. ", child.log.read_text())

        return (await until(said, 120))[1]

    return wait


@pytest.fixture
def add(ready):
    """Sends a number to the one session, and returns its new total."""

    async def send(child, number, after, token=None):
        async with AsyncClient(await ready(child), token=token) as client:
            session = await client.open("tally", {"ask": True}, id="only")
            session.cursor = after
            await session.send(number)
            return (await session.next_event(int)).value

    return send
