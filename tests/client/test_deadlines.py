"""A time limit counts from when a request should have been served, and spares moving bytes."""

import asyncio
import socket

import pytest

from stoker.client import AsyncClient
from stoker.client.failover import Failover
from stoker.client.links import HttpLink
from stoker.errors import Unavailable
from stoker.protocol.requests import ReadEvents
from stoker.sim.loop import run as run_virtual
from tests.client.test_failover import First, ScriptedLink, now

NEVER = float("inf")


def time_call(pauses_at_s, ask, timeout_s, connect_timeout_s=NEVER, wait_s=0.0):
    """What the call came to, and how long it took on a virtual clock."""

    async def main():
        began = now()
        links = [ScriptedLink(at_s) for at_s in pauses_at_s]
        failover = Failover(links, timeout_s, First(), connect_timeout_s)
        [outcome] = await asyncio.gather(failover.call(ask, wait_s), return_exceptions=True)
        await failover.close()
        return outcome, now() - began

    return run_virtual(main())


async def hang(link):
    await asyncio.Future()


@pytest.mark.parametrize("hosts", [1, 3])
@pytest.mark.parametrize(("timeout_s", "connect_s"), [(1, NEVER), (7, NEVER), (20, 5), (60, NEVER)])
def test_paused_hosts_take_no_longer_than_the_limit(hosts, timeout_s, connect_s):
    error, took_s = time_call([0] * hosts, hang, timeout_s, connect_s)
    assert isinstance(error, Unavailable)
    assert 0 <= took_s - max(min(timeout_s, connect_s), 1.5) <= 1.8


def test_slow_failures_count_from_the_first_try():
    async def fail_slowly(link):
        await asyncio.sleep(5.1)
        raise Unavailable("no majority")

    error, took_s = time_call([NEVER], fail_slowly, 12)
    assert "no majority" in str(error)
    assert 12 <= took_s < 12.5


def test_a_long_poll_is_timed_from_when_its_host_fell_silent():
    _, took_s = time_call([20], hang, 3, wait_s=30)
    assert 22 <= took_s < 24


def test_a_first_try_that_a_live_host_is_working_on_is_not_cut():
    assert time_call([NEVER], lambda link: asyncio.sleep(9, "done"), 1)[0] == "done"


def test_a_short_limit_still_gets_past_one_paused_host():
    async def ask(link):
        return await hang(link) if link.pauses_at_s == 0 else "done"

    assert time_call([0, NEVER], ask, 0.5)[0] == "done"


STATUS = (
    b'{"id":"s","tenant":"t","agent":"a","version":"v","state":"done","created_at":0,'
    b'"updated_at":0,"turns":1,"events":0,"turn_s":0,"pending":0,"error":null,"result":"%b"}'
)
PIECE, PIECES = 4096, 80


@pytest.mark.parametrize("direction", ["up", "down"])
async def test_bytes_that_keep_moving_are_not_sent_again(monkeypatch, direction):
    """The link is so full that no probe gets through, and a try outlasts every limit."""
    monkeypatch.setattr("stoker.client.failover.SILENT_TICKS_ALONE", 10)
    monkeypatch.setattr("stoker.client.hosts.ATTEMPT_S", 2.5)
    tries, handlers = [], []

    async def serve(sock):
        with sock:
            while head := await loop.sock_recv(sock, PIECE):
                if b"/ready" in head:
                    continue
                body = b'{"type":"Generation","generation":"5be1c0a7d3"}'
                if b"/generation" not in head:
                    tries.append(head[:20])
                    body = STATUS % (b"x" * PIECE * PIECES if direction == "down" else b"")
                piece = head
                while head.startswith(b"PUT") and not piece.endswith(b"}"):
                    await asyncio.sleep(0.05)
                    piece = await loop.sock_recv(sock, PIECE)
                reply = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)
                for start in range(0, len(reply), PIECE):
                    await loop.sock_sendall(sock, reply[start : start + PIECE])
                    await asyncio.sleep(0.05)

    async def accept():
        while True:
            handlers.append(asyncio.create_task(serve((await loop.sock_accept(listener))[0])))

    loop = asyncio.get_running_loop()
    with socket.socket() as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, PIECE)
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        listener.setblocking(False)
        handlers.append(asyncio.create_task(accept()))
        try:
            async with AsyncClient(f"127.0.0.1:{listener.getsockname()[1]}", timeout_s=3) as client:
                session = client.session("s")
                await (
                    session.send("x" * PIECE * PIECES) if direction == "up" else session.status()
                )
        finally:
            for task in handlers:
                task.cancel()
            await asyncio.gather(*handlers, return_exceptions=True)
    assert len(tries) == 1


def test_a_stream_that_falls_silent_on_a_live_host_is_made_again():
    async def main():
        began, link = now(), ScriptedLink(NEVER)

        async def follow(request):
            yield [now() - began]
            await asyncio.Future()

        link.follow, link.owns = follow, bool
        failover = Failover([link], None, First())
        items = failover.follow(ReadEvents("s", None))
        times = [await anext(items), await anext(items)]
        await items.aclose()
        await failover.close()
        return times

    first_s, second_s = run_virtual(main())
    assert first_s == 0 and 60 <= second_s < 63


def test_the_clients_of_one_loop_share_their_probes_and_all_notice_a_silence():
    probes = []

    class Link(HttpLink):
        async def probe(self):
            probes.append(now())
            return now() < probes[0] + 10 or await asyncio.Future()

    async def wait(number):
        await asyncio.sleep(number / 100)
        failover = Failover([Link("http://host.test", None, None)], 3, First())
        with pytest.raises(Unavailable):
            await failover.call(hang, 30)
        await failover.close()
        return now() - probes[0]

    async def main():
        return await asyncio.gather(*map(wait, range(100)))

    assert all(12 <= took_s < 14.5 for took_s in run_virtual(main()))
    assert sum(at_s < probes[0] + 10 for at_s in probes) <= 100  # Unshared: 2,000.
