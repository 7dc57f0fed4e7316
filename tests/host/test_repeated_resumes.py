"""A resume counts once, and one that was confirmed is not lost."""

import asyncio

import pytest

from stoker.host.execution.local import LocalExecutor
from stoker.host.serving.service import ShardMoved
from stoker.protocol import requests as rq
from tests.host import test_closing
from tests.host.rig import crash_hosts, make_app, reach, reach_state, simulated
from tests.host.test_changed_code import release, waiting_session
from tests.host.test_shipping import deploy

endless_replays = test_closing.endless_replays


async def resume(c, session, id):
    await c.hosts["host-0"].ask(rq.Resume(session.id, session.tenant, request_id=id))
    await asyncio.sleep(20)
    return (await session.status()).state


@pytest.mark.parametrize("quiet_s", [0, 600])
@pytest.mark.parametrize("was_parked", [False, True])
@simulated(hosts=1)
async def test_a_late_copy_of_a_resume_accepts_no_later_failure(c, was_parked, quiet_s):
    session = await waiting_session(c)
    await asyncio.sleep(3)
    if was_parked:
        await deploy(c, make_app(c.runs, "2"))
        await reach_state(session, "parked")
    await resume(c, session, "first")
    await deploy(c, release("giving up"))
    await reach_state(session, "parked")
    await asyncio.sleep(quiet_s)
    assert await resume(c, session, "first") == "parked"
    assert await resume(c, session, "second") == "failed"


@simulated(hosts=1)
async def test_a_confirmed_resume_outlives_its_host(c, endless_replays):
    session = await waiting_session(c)
    await deploy(c, release("giving up"))
    await reach_state(session, "parked")
    endless_replays.append(True)
    await session.resume()
    endless_replays.clear()
    await crash_hosts(c)
    await reach_state(session, "failed")


@pytest.mark.parametrize("kind", [rq.Cancel, rq.Resume])
@simulated(hosts=1)
async def test_a_host_names_a_request_that_it_may_route_twice(c, monkeypatch, kind):
    session, ids = await c.user.open("mirror"), []
    service = c.hosts["host-0"]._router._service
    serve = service.serve

    async def moving_once(manager, request):
        reply = await serve(manager, request)
        if isinstance(request, kind):
            ids.append(request.request_id)
            if len(ids) == 1:
                raise ShardMoved("its reply is lost")
        return reply

    monkeypatch.setattr(service, "serve", moving_once)
    await c.hosts["host-0"].ask(kind(session.id, session.tenant))
    assert ids[0] == ids[1] != ""


@simulated(hosts=1)
async def test_a_resume_waits_for_the_replay_that_parks_its_session_again(c, monkeypatch):
    session, start = await waiting_session(c), LocalExecutor.start

    def start_late(self, order):
        asyncio.get_running_loop().call_later(0.1, start, self, order)

    monkeypatch.setattr(LocalExecutor, "start", start_late)
    await deploy(c, release("giving up"))
    await reach_state(session, "parked")
    await reach(lambda: c.counters()["sessions_evicted"], within_s=600)
    assert await resume(c, session, "first") == "failed"
