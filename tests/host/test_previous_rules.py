"""The code of a version in `previous` is frozen, so it cannot be adapted to new rules."""

import pytest

import stoker
from stoker import sim
from stoker.workflow.calls import LOOP_RULES
from tests.formats.test_old_ledgers import cluster
from tests.formats.test_rules import app, open_by
from tests.host.rig import crash_hosts, turn


@pytest.mark.parametrize("rules", range(1, LOOP_RULES))
def test_a_session_of_a_previous_version_keeps_its_rules_when_it_restarts(rules):
    async def story():
        async with cluster(app, seed=1) as c:
            session = await open_by(rules, c)
            c.app = stoker.App(app.name, version="next", previous=[app])
            for _ in range(2):
                await crash_hosts(c)
                await session.send("restart")
                assert await turn(session, "report") == [rules] * 3

    sim.run(story())
