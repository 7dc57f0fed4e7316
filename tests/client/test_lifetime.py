"""A client across a fork, a `close` and a second event loop."""

import asyncio
import subprocess
import sys
import threading
from concurrent.futures import Future

import pytest

from stoker.client import AsyncClient, Client
from stoker.errors import ConfigError, StokerError
from tests.api.rig import running_aside

FORKING = """
import os, signal, sys, threading, time, stoker

signal.alarm(40)
client = stoker.Client(sys.argv[1])
session = client.open("echo")
session.send("first")
events = session.events()
next(events)
for use in (False, True):
    if not os.fork():
        signal.alarm(20)
        if use:
            assert client.open("same", {"value": 7}).result() == 7
            try:
                next(events)
            except stoker.StokerError as error:
                print(error, flush=True)
        sys.exit(0)
    assert os.wait()[1] == 0
began = time.monotonic()
session.send("second")
print(next(events).value, time.monotonic() - began < 20)
"""


@pytest.fixture(scope="module")
def rig():
    with running_aside() as rig:
        yield rig


def test_a_forked_child_has_its_own_connections_and_spares_its_parents(rig):
    command = [sys.executable, "-W", "ignore::DeprecationWarning", "-c", FORKING, rig.url]
    ended = subprocess.run(command, capture_output=True, text=True)
    assert (ended.returncode, ended.stderr) == (0, "")
    refusal, parent = ended.stdout.splitlines()
    assert "before a fork" in refusal
    assert parent == "second True"


def test_closing_ends_every_call_of_other_threads_with_a_stoker_error(rig):
    def repeat(call, outcome):
        try:
            begun.wait()
            while True:
                call()
        except BaseException as error:
            outcome.set_result(error)

    for _ in range(20):
        client = Client(rig.url)
        session = client.open("echo")
        calls = [session.result, lambda s=session: next(s.events()), *[session.status] * 6]
        outcomes, begun = [Future() for _ in calls], threading.Barrier(len(calls) + 1)
        for pair in zip(calls, outcomes, strict=True):
            threading.Thread(target=repeat, args=pair, daemon=True).start()
        begun.wait()
        session.status()
        client.close()
        for outcome in outcomes:
            assert isinstance(error := outcome.result(20), StokerError)
            assert "closed" in str(error)


@pytest.mark.filterwarnings("ignore::ResourceWarning")
def test_an_async_client_moves_on_to_a_new_loop_but_serves_one_at_a_time(rig):
    client = AsyncClient(rig.url)
    with asyncio.Runner() as first:
        session = first.run(client.open("same", {"value": 3}))
        with pytest.raises(ConfigError, match="another event loop"):
            asyncio.run(session.result())
    assert asyncio.run(session.result()) == 3
    asyncio.run(client.close())


def test_a_wait_of_no_time_finds_what_is_there(rig):
    with Client(rig.url) as client:
        session = client.open("echo")
        with pytest.raises(TimeoutError):
            session.result(timeout_s=0)
        session.send("one")
        session.send("bye")
        session.result()
        assert client.session(session.id).result(timeout_s=0) == 1
        assert client.session(session.id).next_event(timeout_s=0).value == "one"


def test_many_calls_may_be_the_first_in_a_new_loop(rig):
    client = AsyncClient([rig.url, rig.url.replace("127.0.0.1", "localhost")] * 2)

    async def batch():
        await asyncio.gather(*(client.list() for _ in range(40)))

    for _ in range(4):
        asyncio.run(batch())
    asyncio.run(client.close())
