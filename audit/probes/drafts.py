"""Files that are written over what a crash, or with `--older` an earlier release, left behind."""

import json
import os

from audit.probes.onebox import one_box
from audit.probes.operations import Crowd, carries_on, emptied


async def stale_drafts(lab):
    members, file = lab.nodes("ledger"), lab.plan.folder / lab.name()
    async with emptied(lab), lab.machine.down(members):
        for member in members:
            member.source = lab.plan.older
    await lab.members_running()
    async with Crowd(lab).talking(6, 20_000) as crowd:
        for _ in range(2):
            for member in members:
                await _restart(lab, member)
        before = {id: list(events) for id, events in crowd.events.items()}
        file.with_suffix(".partial").write_bytes(os.urandom(size := 256 << 20))
        code, _ = await lab.command("backup", lab.plan.config, file)
        lab.expect("a backup over a longer draft", [code, file.stat().st_size < size], [0, True])
    async with emptied(lab):
        lab.expect("  is restored", (await lab.command("restore", lab.plan.config, file))[0], 0)
    for id, known in before.items():
        claim = f"  {id} keeps {len(known)} events, and carries on"
        lab.expect(claim, await carries_on(lab, crowd, id, known), True)


async def _restart(lab, member):
    async with member.down("main", gently=True):
        stop = json.loads((member.disk / "etcd" / "stop").read_bytes())
        lab.expect(f"{member.name} records its stop", len(stop["witnesses"]), 1)
        member.source = ""
    lab.expect("  and starts again", await lab.members_running(), True)


async def inherited_folders(outer):
    for command in ("dev", "up"):
        async with one_box(outer, command, "audit.probes.app:app") as (lab, node):
            async with node.down():
                node.source = outer.plan.older
            async with Crowd(lab).talking(4) as crowd:
                pass
            async with node.down("main", gently=True):
                node.source = ""
            for id, known in crowd.events.items():
                claim = f"under {command}, {id} keeps {len(known)} events, and carries on"
                lab.expect(claim, await carries_on(lab, crowd, id, known), True)


PROBES = [stale_drafts, inherited_folders]
