"""Two forwarders, joined by a wire whose messages a test delivers by hand."""

import asyncio
from collections import deque
from types import SimpleNamespace

import msgspec
import pytest

from stoker.host.serving.forwarding import HUGE_BYTES, Forwarder
from stoker.host.serving.service import ShardMoved
from stoker.protocol import requests as rq
from stoker.protocol.direct import CallFor, DirectCall
from stoker.protocol.messages import Message


def status(result=None):
    return rq.SessionStatus("s", "ann", "agent", "v", "done", 0, 0, 0, 0, 0, result=result)


async def settle():
    for _ in range(20):
        await asyncio.sleep(0)


class Pair:
    def __init__(self):
        self.wire, self.tasks, self.serving = deque(), [], []
        endpoint = SimpleNamespace(send=lambda _, message: self.wire.append(message))
        self.asker, self.owner = Forwarder(endpoint, 0), Forwarder(endpoint, 0)
        self.reply = asyncio.Future()

    async def serve(self, request):
        self.serving.append(request)
        try:
            return await asyncio.shield(self.reply)
        finally:
            self.serving.remove(request)

    def ask(self, request):
        self.tasks.append(asyncio.create_task(self.asker.ask("owner", request, shard=0)))
        return self.tasks[-1]

    def receive(self, sent):
        match message := msgspec.msgpack.decode(msgspec.msgpack.encode(sent), type=Message):
            case rq.Forwarded():
                answering = self.owner.answer("asker", message, self.serve)
                self.tasks.append(asyncio.create_task(answering))
            case rq.Chase():
                self.owner.on_chase("asker", message)
            case rq.Told():
                self.asker.on_told("owner", message)
            case rq.Chased():
                self.asker.on_chased("owner", message)

    async def deliver(self):
        await settle()
        while self.wire:
            self.receive(self.wire.popleft())
            await settle()

    async def chase(self, times):
        for _ in range(times):
            self.asker.chase({"owner": 0}, stalled=False)
            await self.deliver()


@pytest.fixture
async def pair():
    pair = Pair()
    yield pair
    for task in pair.tasks:
        task.cancel()
    await asyncio.gather(*pair.tasks, return_exceptions=True)


def huge(tenant, id="m"):
    return rq.Send("s", tenant, id, bytes(HUGE_BYTES + 1))


@pytest.mark.parametrize("size", [1000, HUGE_BYTES // 2])
async def test_a_reply_crosses_only_if_there_is_room_for_it(pair, size):
    pair.reply.set_result(status(b"x" * size))
    asked = [pair.ask(rq.Describe("s", "ann", reply_bytes_max=n)) for n in (size - 1, size, None)]
    await pair.deliver()
    assert [each.result() for each in asked] == [rq.Oversize(size), *[pair.reply.result()] * 2]


async def test_a_tenants_huge_requests_cross_one_at_a_time_and_hold_up_nothing_else(pair):
    asked = [pair.ask(huge("ann", id)) for id in "abc"]
    asked += [pair.ask(huge("bob", "d")), pair.ask(rq.Send("s", "ann", "e", b"1"))]
    await pair.deliver()
    assert sorted(request.message_id for request in pair.serving) == ["a", "d", "e"]
    pair.reply.set_result(status())
    while not all(each.done() for each in asked):
        await pair.deliver()
    assert [each.result() for each in asked] == [status()] * 5


async def test_requests_that_wait_their_turn_follow_a_shard_that_moves(pair):
    asked = [pair.ask(huge("ann", id)) for id in "abc"]
    await pair.deliver()
    pair.asker.on_moved({0})
    outcomes = await asyncio.gather(*asked, return_exceptions=True)
    assert [type(each) for each in outcomes] == [ShardMoved] * 3
    assert not pair.wire


async def test_a_large_request_that_a_chase_overtakes_is_not_lost_at_once(pair):
    small, large = pair.ask(rq.Send("s", "ann", "m", b"1")), pair.ask(huge("ann"))
    await settle()
    pair.wire.clear()
    await pair.chase(2)
    assert isinstance(small.exception(), ShardMoved)
    assert not large.done()
    await pair.chase(2)
    assert isinstance(large.exception(), ShardMoved)


async def test_the_owner_gives_up_a_poll_whose_client_has_left_and_nothing_else(pair):
    left = [pair.ask(rq.Describe("left", "ann", 60)), pair.ask(rq.Send("sent", "ann", "m", b"1"))]
    pair.ask(rq.Describe("awaited", "ann", 60))
    await pair.deliver()
    for task in left:
        task.cancel()
    await pair.chase(1)
    pair.ask(rq.Describe("newer", "ann", 60))
    await pair.deliver()
    await pair.chase(1)
    assert [request.session for request in pair.serving] == ["sent", "awaited", "newer"]


async def test_one_tenants_flood_does_not_come_before_anothers_request(pair):
    pair.reply.set_result(status())
    for id in range(2000):
        pair.receive(rq.Forwarded(id, rq.Describe("s", "ann")))
    pair.receive(rq.Forwarded(2000, rq.Describe("s", "bob")))
    await asyncio.gather(*pair.tasks)
    assert [told.id for told in pair.wire].index(2000) < 1000


@pytest.mark.parametrize("dies", [False, True])
async def test_a_request_ends_once_its_asker_has_left_or_died(dies):
    hosts = Pair()
    asked = hosts.ask(rq.Describe("s", "ann", wait_s=60))
    await settle()
    hosts.receive(hosts.wire.popleft())
    asked.cancel()
    await settle()
    assert hosts.serving
    for _ in range(40 if dies else 1):
        (hosts.owner if dies else hosts.asker).chase({}, stalled=False)
    while hosts.wire:
        hosts.receive(hosts.wire.popleft())
    await settle()
    assert not hosts.serving


@pytest.mark.parametrize(
    ("is_dead", "periods", "goes_on"), [(False, 100, True), (False, 210, False), (True, 40, False)]
)
async def test_a_call_outlasts_a_pause_of_its_asker(pair, is_dead, periods, goes_on):
    pair.owner._endpoint.refused = lambda _: is_dead
    pair.ask(CallFor(DirectCall("t", "", "", "m", [b"{}"], b"{}", [], 0, None), 1))
    await pair.deliver()
    for _ in range(periods):
        pair.owner.chase({}, stalled=False)
    await settle()
    assert bool(pair.serving) == goes_on
