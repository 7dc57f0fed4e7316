"""A cell that loses every disk must never pass for an empty one."""

import asyncio
import hashlib
import time

from audit.probes.founding import cell, founded, second_cell
from audit.probes.operations import Crowd, carries_on, emptied

LOOK_S = 20
TIMED_OUT = 124


async def lost_cells(lab):
    file = lab.plan.folder / f"{lab.name()}.backup"
    async with founded(lab), second_cell(lab):
        await cell(lab, "add", 1)
        lab.wire.hosts = {p.name: f"https://{p.address()}" for p in lab.plan.of("host")}
        async with Crowd(lab).talking(16, 50_000) as crowd:
            await crowd.goes_on()
            known = {id: [*events] for id, events in crowd.events.items()}
            lab.expect("a backup ends", (await lab.command("backup", lab.plan.config, file))[0], 0)
        for lost in 1, 0:
            await _lose(lab, lost, known, file)
            async with emptied(lab):
                code, _ = await lab.command("restore", lab.plan.config, file)
                lab.expect("  the whole cluster is restored", code, 0)
            await lab.wire.ready()
            whole = await asyncio.gather(*(carries_on(lab, crowd, *it) for it in known.items()))
            lab.expect("  and every session carries on", whole, [True] * len(whole))


async def _lose(lab, lost, known, file):
    machine, saved = lab.machine, hashlib.sha256(file.read_bytes()).digest()
    nodes = [machine.nodes[place.name] for place in lab.plan.places if place.cell == lost]
    members = [node for node in nodes if node.role == "ledger"]
    others = [node for node in lab.nodes("ledger") if node not in members]

    async def empty(nodes):
        async with machine.down(nodes):
            for node in nodes:
                await node.spoil_disk("empty")

    await empty(members)
    await _look(lab, f"cell {lost}'s members come back empty", known)
    async with machine.down(others):
        await empty(nodes)
        await asyncio.sleep(LOOK_S / 2)
    await _look(lab, "  so do all its nodes, before the other ledger", known)
    code, _ = await lab.command("backup", lab.plan.config, file)
    kept = hashlib.sha256(file.read_bytes()).digest() == saved
    lab.expect("  a backup fails, and leaves the last one", (bool(code), kept), (True, True))
    for verb in ("add", "retire"):
        code, _ = await lab.command("cell", verb, lab.plan.config, lost, prefix=["timeout", "60"])
        lab.expect(f"  `cell {verb}` refuses", code not in (0, TIMED_OUT), True)


async def _look(lab, title, known):
    """Each host gives a session's true events, or none. It opens no other session in its place."""
    wrong, served, until = [], set(), time.time() + LOOK_S

    async def ask(host, method, path, body=None):
        return await lab.wire.once(method, path, "red", body, limit_s=6, host=host)

    async def look(host, id):
        page = await ask(host, "GET", f"/v1/sessions/{id}/events")
        events = [it["value"] for it in page.body["events"]] if page.status == 200 else []
        if events[:1] == known[id][:1]:
            served.add(id)
        elif page.status not in (0, 503):
            wrong.append(page)
        opening = await ask(host, "PUT", f"/v1/sessions/{id}", {"agent": "echo"})
        wrong.extend([opening] * (opening.status == 200))

    async def survey(host):
        listing, usage = await ask(host, "GET", "/v1/sessions"), await ask(host, "GET", "/v1/usage")
        wrong.extend([listing] * (listing.status == 200 and listing.body["complete"]))
        wrong.extend([usage] * (usage.status == 200))

    while time.time() < until:
        looks = [look(host, id) for host in lab.wire.hosts for id in known]
        await asyncio.gather(*looks, *map(survey, lab.wire.hosts), asyncio.sleep(2))
    lab.expect(f"{title}: no host takes it for empty", wrong[:3], [])
    lab.expect(f"    the other serves its {len(served)}", 0 < len(served) < len(known), True)


PROBES = [lost_cells]
