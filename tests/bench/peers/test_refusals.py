"""A wait at the gateway's door is a refusal, and no stall of an admitted session."""

from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from pytest import approx

from stoker.bench.peers import driver
from stoker.bench.peers.gateway import Gateway
from stoker.bench.peers.peer import RoutingHints
from stoker.bench.peers.routers import SGLang
from stoker.bench.records import WHOLE, Seen, step_id
from tests.bench.tiny import Story

OPENING = RoutingHints(0, "s0-plan", "planner", 0, False, "wait")


@pytest.fixture
def call(tmp_path, monkeypatch):
    """One call, first tried at 10 s, gets `statuses` 15 s apart and then a reply."""
    story, clock = Story(tmp_path, speed=3), [10.0]

    async def sleep(seconds):
        clock[0] += seconds * story.speed

    def record_visit(event, step, value=0):
        story.see(event, step, clock[0], value)

    async def play(peer, caller, *statuses):
        left = list(statuses)

        async def router(_):
            if left:
                return web.Response(status=left.pop(0), headers={"Retry-After": "5"})
            return web.json_response({"choices": [{"message": {"content": "ok"}}]})

        async with RawTestServer(router) as server, aiohttp.ClientSession() as http:
            url, kit = str(server.make_url("")), SimpleNamespace(record_visit=record_visit)
            service = driver.Driver(peer(story.course.job.scenario, 3), http, [url], kit)
            assert await service.complete(url, caller, []) == "ok"
        return story

    clocked = SimpleNamespace(sleep=sleep, Semaphore=driver.asyncio.Semaphore)
    monkeypatch.setattr(driver, "asyncio", clocked)
    story.see(Seen.ADMITTED, step_id(0, 0), 10)
    return play


async def test_a_wait_at_the_door_counts_in_the_turn_and_what_follows_it_is_a_stall(call):
    story = await call(Gateway, OPENING, 429, 429)
    story.turn(0, 42, asked_s=10)
    report = story.report()
    assert report["turns"]["refusals"] == 2 and not story.broken()
    assert report["first_step_s"]["p99"] == approx(32)
    assert report["longest_stall_s"] == approx(2)
    assert report["overhead_ms"]["max"] == approx(2000 / 3, 1e-4)


async def test_a_session_that_is_never_let_in_is_unfinished_and_has_not_stalled(call):
    story = await call(Gateway, OPENING, *[429] * 13)
    story.see(Seen.ASKED, step_id(0, 0), 10)
    story.deliver(step_id(0, 0) | WHOLE, 10)
    report = story.report()
    assert (report["turns"]["unfinished"], report["longest_stall_s"]) == (1, 0)


async def test_a_later_call_that_the_gateway_refuses_breaks_a_promise(call):
    story = await call(Gateway, OPENING._replace(step=1), 429)
    story.turn(0, 5)
    assert story.broken() == {"refused_admitted": 1}


@pytest.mark.parametrize(("peer", "status"), [(Gateway, 503), (SGLang, 429)])
async def test_any_other_wait_is_a_stall(call, peer, status):
    story = await call(peer, OPENING, status, status)
    story.turn(0, 42, asked_s=10)
    assert story.report()["longest_stall_s"] == approx(32)
