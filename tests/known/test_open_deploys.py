"""Open bugs of deploys and upgrades."""

import asyncio
from contextlib import suppress

import stoker
from stoker.workflow.calls import Trial
from stoker.workflow.trials import why_changed
from tests.host.rig import simulated
from tests.host.test_changed_code import release, waiting_session
from tests.host.test_shipping import deploy
from tests.known.test_open_agents import open_bug
from tests.workflow.driver import Driver, echo
from tests.workflow.hosting import replay


@open_bug("a host that is killed just after a turn has not stored that the session rests")
@simulated()
async def test_a_deploy_that_kills_a_host_straight_after_a_turn_ends_no_session(c):
    session = await waiting_session(c)
    await deploy(c, release("return"))
    await asyncio.sleep(20)
    assert (await session.status()).state == "parked"


@open_bug("a host that left before it stored the step's record would look the same")
def test_a_calls_failure_that_new_code_no_longer_catches_is_seen_behind_a_clean_up():
    async def old():
        with suppress(stoker.CallFailed):
            await echo()
        await echo()

    async def new():
        try:
            await echo()
        finally:
            await echo()

    (first := Driver(old)).fail(0)
    trial = Trial(is_new_code=True, at_rest=False)
    assert why_changed(replay(Driver(new, replaying=True, trial=trial), first.journal).run, trial)
