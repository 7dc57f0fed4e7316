"""What many calls at once cost, in connections and requests. The client and both ends of the wire
are the real ones. The clock moves only when the test moves it."""

import asyncio
import socket
from collections import Counter
from contextlib import AsyncExitStack

from stoker.blobs.interface import BlobsUnavailable
from stoker.blobs.messages import BlobAnswer, Get
from stoker.blobs.names import name_blob
from stoker.blobs.quorum import QuorumBlobs
from stoker.blobs.wire import RemoteMember, serve_connection
from stoker.net.member_port import MemberPort

NAME, LOST = name_blob(0, "kept", b"text"), name_blob(0, "lost", b"text")
CROWD, CONNECTIONS = 500, 16


class Member:
    def __init__(self, name, listener):
        self.link = RemoteMember(
            MemberPort(name, f"127.0.0.1:{listener.getsockname()[1]}", None, bool)
        )
        self.counts = Counter()
        self.awake = asyncio.Event()
        self.awake.set()
        self.delay_s = 0
        self._serving = asyncio.create_task(self._accept(listener))

    async def _accept(self, listener):
        listener.setblocking(False)
        async with asyncio.TaskGroup() as tasks:
            while True:
                accepted, _ = await asyncio.get_running_loop().sock_accept(listener)
                self.counts["connections"] += 1
                tasks.create_task(self._serve(accepted))

    async def _serve(self, accepted):
        with accepted:
            accepted.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await asyncio.get_running_loop().sock_recv(accepted, 1)
            await serve_connection(accepted.dup(), None, ["peer"], self._answer)

    async def _answer(self, request):
        self.counts["requests"] += 1
        await self.awake.wait()
        await asyncio.sleep(self.delay_s)
        return BlobAnswer(blobs={NAME: b"text"} if request == Get([NAME]) else {})

    async def close(self):
        await self.link.close()
        self._serving.cancel()
        await asyncio.wait([self._serving])


class Trio:
    def __init__(self, members, now):
        self.members, self.now = members, now
        self.store = QuorumBlobs([member.link for member in members], None)

    async def run(self, calls, turn_s=0.001):
        """Each turn of the event loop takes `turn_s`. Returns what each call gave or raised."""
        outcomes = asyncio.gather(*calls, return_exceptions=True)
        while not outcomes.done():
            self.now += turn_s
            await asyncio.sleep(0)
        return outcomes.result()

    async def read_all(self, turn_s=0.001):
        reads = (self.store.get([NAME]) for _ in range(CROWD))
        assert await self.run(reads, turn_s) == [[b"text"]] * CROWD

    def count(self, what):
        return [member.counts[what] for member in self.members]


def on_trio(test):
    async def main():
        async with AsyncExitStack() as stack:
            members, loop = [], asyncio.get_running_loop()
            for name in "abc":
                listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
                members.append(Member(name, listener))
                stack.push_async_callback(members[-1].close)
            trio = Trio(members, loop.time())
            loop.time = lambda: trio.now
            for member in members:
                await trio.run((member.link.call(Get([])) for _ in range(CONNECTIONS)), turn_s=0)
                member.counts.clear()
            await test(trio)

    return lambda: asyncio.run(main())


@on_trio
async def test_a_busy_client_asks_once_for_each_blob_on_the_connections_that_it_has(trio):
    await trio.read_all(turn_s=0.1)
    assert trio.count("requests") == [CROWD, 0, 0]
    assert trio.count("connections") == [0, 0, 0]


@on_trio
async def test_no_write_or_listing_fails_for_its_wait_in_a_busy_client(trio):
    writes = (trio.store.put({NAME: b"text"}) for _ in range(CROWD))
    assert await trio.run(writes, turn_s=0.1) == [None] * CROWD
    listings = (trio.store.list(["0/"]) for _ in range(CROWD))
    assert await trio.run(listings, turn_s=0.1) == [[]] * CROWD
    assert trio.count("connections") == [0, 0, 0]


@on_trio
async def test_a_read_that_loses_to_another_members_keeps_its_connection(trio):
    for member in trio.members:
        member.delay_s = 0.2
    await trio.read_all()
    assert all(trio.count("requests"))
    assert trio.count("connections") == [0, 0, 0]


@on_trio
async def test_callers_that_leave_withdraw_only_the_requests_that_were_not_sent(trio):
    for member in trio.members:
        member.delay_s = 1
    await trio.run(asyncio.wait_for(trio.store.get([NAME]), 0.5) for _ in range(CROWD))
    assert await trio.run([asyncio.sleep(3)]) == [None]
    assert trio.count("requests") == [CONNECTIONS] * 3
    assert await trio.run([trio.store.pin()]) == [None]
    assert trio.count("connections") == [0, 0, 0]


@on_trio
async def test_readers_pass_a_frozen_member_even_while_others_must_wait_for_it(trio):
    trio.members[0].awake.clear()
    stuck = [asyncio.create_task(trio.store.get([LOST])) for _ in range(100)]
    await trio.read_all()
    assert trio.count("requests")[0] == CONNECTIONS
    assert not any(each.done() for each in stuck)
    assert {type(each) for each in await trio.run(stuck)} == {BlobsUnavailable}


@on_trio
async def test_a_queue_for_silent_members_fails_with_its_first_requests_and_then_recovers(trio):
    for member in trio.members:
        member.awake.clear()
    failures = await trio.run(trio.store.put({NAME: b"text"}) for _ in range(CROWD))
    assert {type(each) for each in failures} == {BlobsUnavailable}
    assert trio.count("requests") == [CONNECTIONS] * 3
    for member in trio.members:
        member.awake.set()
    assert await trio.run(trio.store.put({NAME: b"text"}) for _ in range(CROWD)) == [None] * CROWD
