"""The docs' table of what befalls the ledger."""

import asyncio
import itertools

from audit.probes.operations import Crowd


async def _kept(lab, crowd):
    now = {id: await lab.events(id) for id in crowd.events}
    return all(now[id][: len(events)] == events for id, events in crowd.events.items())


async def _serves(lab, seconds):
    """Whether any host answers for any session in that time."""

    async def answers():
        reply = await lab.wire.once("GET", "/v1/sessions/none", "red", limit_s=2)
        return reply.status not in (0, 503)

    return await lab.until(answers, seconds)


async def every_disk_in_turn(lab):
    """The random runs spoil one member's disk only. Here each goes, once the last is whole."""
    async with Crowd(lab).talking() as crowd:
        for how, member in itertools.product(["empty", "old", "torn"], lab.nodes("ledger")):
            await member.copy_disk()
            await asyncio.sleep(1)
            async with member.down():
                await member.spoil_disk(how)
            lab.expect(f"{member.name} rejoins: {how}", await lab.members_running(), True)
    await lab.restart()
    lab.expect("nothing is lost", await _kept(lab, crowd), True)


async def forgetful_majority(lab):
    """One member lags, one forgets, and the only one that knows is away."""
    for how, order in itertools.product(["old", "empty"], itertools.permutations(range(3), 2)):
        members = lab.nodes("ledger")
        lagging, forgetful = (members[index] for index in order)
        (knowing,) = (member for member in members if member not in (lagging, forgetful))
        await forgetful.copy_disk()
        async with lagging.down():
            async with Crowd(lab).talking(4) as crowd:
                await asyncio.sleep(1)
            away = knowing.down()
            await away.__aenter__()
            async with lab.machine.down([forgetful, *lab.nodes("host")]):
                await forgetful.spoil_disk(how)
        served = await _serves(lab, 8)
        await away.__aexit__(None, None, None)
        claim = f"{lagging.name} lags, {forgetful.name} is {how}: they wait, and nothing is lost"
        lab.expect(claim, [served, await _kept(lab, crowd)], [False, True])
        await lab.members_running()


async def majority_of_disks_lost(lab):
    survivor, *lost = lab.nodes("ledger")
    async with Crowd(lab).talking(4) as crowd:
        pass
    await asyncio.sleep(2)
    async with lab.machine.down(lab.nodes("ledger", "host")):
        for member in lost:
            await member.spoil_disk("empty")
    lab.expect("the rest wait", await _serves(lab, 15), False)
    async with lab.machine.down(lost):
        force = ["ledger", "force-start", lab.plan.config, survivor.name, "--alone", "--yes"]
        lab.expect("force-start --alone", (await lab.command(*force))[0], 0)
        lab.expect("the survivor serves all that it had", await _kept(lab, crowd), True)
    lab.expect("the others rejoin", await lab.members_running(), True)
    async with survivor.down():
        lab.expect("and have it all", await _kept(lab, crowd), True)


PROBES = [every_disk_in_turn, forgetful_majority, majority_of_disks_lost]
