"""An agent's last reply reaches its viewer, though its end is lost and the session falls silent."""

import asyncio

from stoker.errors import Unavailable
from stoker.host.serving import live
from stoker.sim.ledger import LEDGER
from tests.host.test_deposed import id_on
from tests.live.rig import Viewer, reply_to, simulated
from tests.live.test_viewers import client_at

WHOLE = [reply_to("m0-0- 60")]


async def halfway(c):
    """A viewer at host-1 has the start of a reply of 3 s, in a session of host-0."""
    session = await c.user.open("slow_team", {"counts": [[60]]}, id=id_on(c, "host-0"))
    viewer = Viewer(client_at(c, "host-1").session(session.id))
    await asyncio.sleep(0.5)
    await session.send(True)
    await asyncio.sleep(2)
    assert viewer.texts
    return viewer


@simulated(hosts=3)
async def test_text_that_cannot_be_pushed_for_lack_of_a_lease_comes_at_once(c, monkeypatch):
    async def no_lease():
        raise Unavailable("the ledger is slow")

    viewer = await halfway(c)
    monkeypatch.setattr(live.Follower, "credential", property(bool, lambda *_: None))
    monkeypatch.setattr(c.hosts["host-0"]._live, "_hold_lease", no_lease)
    await asyncio.sleep(3)
    assert [*viewer.texts.values()] == WHOLE


@simulated(hosts=3)
async def test_a_reply_that_ended_just_before_a_long_outage_is_completed_after_it(c):
    viewer = await halfway(c)
    with c.network.cut(["host-0"], ["host-1"]):
        await asyncio.sleep(1.3)
        with c.network.cut(sorted(c.hosts), [LEDGER]):
            await asyncio.sleep(35)
    await viewer.task
    assert [*viewer.texts.values()] == WHOLE


@simulated(hosts=4)
async def test_a_viewer_that_misses_two_owners_gets_what_the_first_heir_committed(c):
    """Both owners are deposed while they live."""
    viewer = await halfway(c)
    with c.network.cut(["client"], None), c.network.cut(None, ["client"]):
        for _ in range(2):
            (owner,) = (name for name, host in c.hosts.items() if _has_a_session(host))
            with c.network.cut([owner], [LEDGER]):
                await asyncio.sleep(5)
            await asyncio.sleep(3)
    await viewer.task
    assert [*viewer.texts.values()] == WHOLE


def _has_a_session(host):
    return any(shard.sessions for shard in host._rt.shards.values())
