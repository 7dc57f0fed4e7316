"""Agents that crash or hang their process, and workers that are lost, beside innocent sessions."""

import asyncio
import random
import time

from audit.checks.progress import SLOWDOWN_MAX
from audit.probes.app import MISDEEDS
from audit.runs import beside

STEP_S = 0.5
SETTLE_S = 90


class Bystanders:
    """Sessions of the culprit's agent, in its tenant and in another, that take short turns."""

    def __init__(self, lab):
        self.lab, self.turns, self.ids = lab, {"red": [], "blue": []}, {}

    async def open(self):
        for tenant in [*self.turns] * 6:
            id = self.lab.name()
            path, body = f"/v1/sessions/{id}", {"agent": "moody"}
            while (await self.lab.call("PUT", path, body, tenant)).status != 200:  # noqa: ASYNC110
                await asyncio.sleep(0.3)
            self.ids[id] = tenant

    async def talk(self):
        await asyncio.gather(*(self._talk(*each) for each in self.ids.items()))

    async def _talk(self, id, tenant):
        path, turn = f"/v1/sessions/{id}", 0
        while True:
            self.turns[tenant].append(span := [time.time(), None])
            await self.lab.call("PUT", f"{path}/messages/m{turn}", {"seconds": STEP_S}, tenant)
            query = f"{path}/events?after={turn}&wait_s=5"
            while not (await self.lab.call("GET", query, tenant=tenant)).body["events"]:  # noqa: ASYNC110
                await asyncio.sleep(0.05)
            span[1], turn = time.time(), turn + 1

    def ratios(self, tenant, since):
        spans = [(a, b or time.time()) for a, b in self.turns[tenant]]
        return sorted((b - a) / STEP_S for a, b in spans if b > since)

    async def close(self):
        """Returns those that had stopped by themselves."""
        stopped = []
        for id, tenant in self.ids.items():
            status = (await self.lab.call("GET", f"/v1/sessions/{id}", tenant=tenant)).body
            if status["state"] not in ("working", "waiting"):
                stopped.append((tenant, status["state"], status["error"]))
            await self.lab.call("POST", f"/v1/sessions/{id}/close", tenant=tenant)
        return stopped


async def _misdeed(lab, how, count=3, judged=("blue",)):
    """The culprits are of the tenant `red`."""
    others = Bystanders(lab)
    await others.open()
    ids = [await lab.open("moody") for _ in range(count)]
    async with beside(others.talk()):
        await asyncio.sleep(2)
        since = time.time()
        await asyncio.gather(*(lab.send(id, {"how": how}) for id in ids))

        async def settled():
            statuses = [await lab.status(id) for id in ids]
            return all(each["events"] or each["state"] != "working" for each in statuses)

        lab.expect(f"an agent that {how} ends or parks", await lab.until(settled, SETTLE_S), True)
        await asyncio.sleep(4)
        turns = {tenant: others.ratios(tenant, since) for tenant in others.turns}
    states = {(await lab.status(id))["state"] for id in ids}
    print(
        f"    it is {' or '.join(states)}; its own tenant's worst turn took {turns['red'][-1]:.1f}x"
    )
    exits = [e["name"] for e in lab.record() if e["kind"] == "exit" and e["t"] > since]
    lab.expect(f"  one that {how} ends no host", exits, [])
    lab.expect("  it stops no other session", await others.close(), [])
    for tenant in judged:
        ratios, whose = turns[tenant], "its own" if tenant == "red" else "another"
        late = sum(ratio > SLOWDOWN_MAX for ratio in ratios)
        claim = f"  turns of {whose} tenant are on time: {late} of {len(ratios)} are late"
        lab.expect(f"{claim}, at most {ratios[-1]:.1f}x", late <= len(ratios) // 100, True)
    await asyncio.gather(*(lab.call("POST", f"/v1/sessions/{id}/close") for id in ids))
    await lab.restart("host")
    await lab.wire.ready()


async def unruly_agents(lab):
    for how in MISDEEDS:
        await _misdeed(lab, how)


async def unruly_crowds(lab, judged=("blue",)):
    """One bad input reaches many sessions at once."""
    for how in ("crashes", "thinks for a second"):
        await _misdeed(lab, how, 60, judged)
    await _misdeed(lab, "makes a long call into C", 12, judged)


async def crowds_own_tenant(lab):
    await unruly_crowds(lab, ("red", "blue"))


async def unruly_veterans(lab):
    """The same agent has first taken thousands of harmless steps, on busy hosts."""
    for how in ("crashes", "makes a long call into C", "loops"):
        ids = [await lab.open("moody") for _ in range(150)]
        await asyncio.gather(*(lab.send(id, {"times": 60}) for id in ids))
        await asyncio.gather(*(lab.events(id, 1) for id in ids))
        await asyncio.gather(*(lab.call("POST", f"/v1/sessions/{id}/close") for id in ids))
        await _misdeed(lab, how, 1)


async def lost_workers(lab):
    """A fault never stops a session, even if it keeps meeting the same long step."""

    async def kill(host):
        host.kill_children()
        await asyncio.sleep(random.uniform(1.5, 4))

    async def pause(host):
        async with host.paused("children"):
            await asyncio.sleep(random.uniform(2, 14))
        await asyncio.sleep(1)

    async def harm(host, fault):
        while time.time() < until:
            await fault(host)

    for fault in (kill, pause):
        label, until = lab.name(), time.time() + 25
        ids = [
            await lab.open("ponderer", label=f"{label}/{n}", seconds=seconds, steps=steps)
            for n, (seconds, steps) in enumerate([(0, 150), (0.02, 40), (0.3, 6)] * 4)
        ]
        await asyncio.gather(*(harm(host, fault) for host in lab.nodes("host")))
        results = await asyncio.wait_for(asyncio.gather(*map(lab.result, ids)), 150)
        pairs = zip(ids, results, strict=True)
        harmed = [result for id, result in pairs if result != await lab.events(id)]
        lab.expect(f"sessions outlive each {fault.__name__} of workers", harmed, [])
        begun = [each["value"].partition("#")[0] for each in lab.noted(f"{label}/", "begin")]
        lab.expect("  and no tool runs again", len(begun), len(set(begun)))


PROBES = [unruly_agents, unruly_crowds, unruly_veterans, lost_workers, crowds_own_tenant]
