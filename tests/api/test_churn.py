"""Thousands of connections that open or close at once, on a clock that only their work moves."""

import asyncio
from collections import Counter

import pytest

from stoker.api.connections import PacedConnection
from stoker.timeshare import TimeShare

CROWD = 2000
OWN_COST_S, CAUSED_S = 1e-4, 3e-4


class Host:
    """Each head and each close causes more work in the loop's next turn, as aiohttp's do."""

    def __init__(self):
        self.now, self.turn, self.used = 0.0, 0, Counter()
        self.timeshare = TimeShare(lambda: self.now)
        self.served, self.closed = [], []
        self._count()

    def _count(self):
        self.turn += 1
        self.handle = asyncio.get_running_loop().call_soon(self._count)

    def use(self, seconds):
        self.now += seconds
        self.used[self.turn] += seconds

    def work(self):
        self.use(OWN_COST_S)
        asyncio.get_running_loop().call_soon(self.use, CAUSED_S)

    def send(self, name, known=False):
        peer = Peer(self, name, known)
        connection = PacedConnection(
            lambda: peer, self.timeshare, memoryview(name.encode()), bytes.decode
        )
        connection.connection_made(peer)
        connection.buffer_updated(len(name))
        return connection

    async def settle(self):
        for _ in range(5 * CROWD):
            await asyncio.sleep(0)


class Peer:
    """Stands for both a connection's transport and aiohttp's side of it."""

    awaits_head = True

    def __init__(self, host, name, known):
        self._host, self._name, self.tenant = host, name, name if known else ""

    def data_received(self, data):
        self._host.work()
        self._host.served.append(self._name)

    def connection_lost(self, error):
        self._host.work()
        self._host.closed.append(self._name)

    def close(self):
        self._host.work()
        self._host.closed.append(self._name)

    def _ignore(self, *_):
        return False

    connection_made = pause_reading = resume_reading = is_closing = get_extra_info = _ignore


@pytest.fixture
async def host():
    host = Host()
    yield host
    host.handle.cancel()


async def test_a_crowd_that_opens_and_closes_makes_no_turn_long(host):
    crowd = [host.send("noisy") for _ in range(CROWD)]
    host.send("new")
    host.send("noisy", known=True)
    await host.settle()
    assert len(host.served) == CROWD + 2 and host.served.index("new") < 10
    for connection in crowd:
        connection.connection_lost(None)
    await host.settle()
    assert len(host.closed) == CROWD
    assert max(host.used.values()) < 0.005


async def test_a_crowd_that_hangs_up_is_known_at_once_to_have_left_and_closed_slowly(host):
    crowd = [host.send("noisy") for _ in range(CROWD)]
    await host.settle()
    assert all(connection.eof_received() for connection in crowd)
    assert all(connection._requests.client_left for connection in crowd)
    await host.settle()
    assert len(host.closed) == CROWD and max(host.used.values()) < 0.005


async def test_connections_that_close_while_they_wait_cost_their_tenant_nothing(host):
    for connection in [host.send("noisy") for _ in range(CROWD)]:
        connection.connection_lost(None)
    host.send("noisy")
    at_once = len(host.served)
    await host.settle()
    assert len(host.served) == at_once + 1 and len(host.closed) == CROWD


async def test_a_connection_may_be_lost_just_as_its_turn_comes(host, caplog):
    crowd = [host.send("noisy") for _ in range(100)]
    for _ in range(5 * CROWD):
        await asyncio.sleep(0)
        for connection in crowd:
            if connection._turn and connection._turn.done():
                connection.connection_lost(None)
    assert host.closed and not caplog.records


async def test_only_so_many_closed_connections_wait(host, monkeypatch):
    monkeypatch.setattr("stoker.api.connections.CLOSING_MAX", 100)
    for connection in [host.send("noisy") for _ in range(CROWD)]:
        connection.connection_lost(None)
    assert len(host.closed) == CROWD - 100
    await host.settle()
    assert len(host.closed) == CROWD
