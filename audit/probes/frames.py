"""The log in frames, whatever the cluster's default is."""

import asyncio
from collections import defaultdict

SESSIONS, PAUSE_S = 12, 5


async def paused_writers(lab):
    """A host that wakes still has its log, and timers that are due. Its pieces need no guard of
    their own, so only the closing of that log keeps them from committing."""
    async with lab.configured(frame_log=True):
        await lab.wire.ready()
        label = f"{lab.name()}/"
        ids = [await lab.open("metronome", label=f"{label}{n}") for n in range(SESSIONS)]
        for host in lab.nodes("host"):
            await asyncio.sleep(3)
            async with host.paused():
                await asyncio.sleep(PAUSE_S)
            await lab.wire.ready()
        segments = (lab.plan.folder / "data").glob("*/frames/*.frames")
        lab.expect("the members have frames", any(segments), True)
        before = [await lab.events(id) for id in ids]
        await lab.restart("host")
        await lab.wire.ready()
        times = defaultdict(set)
        for entry in lab.noted(label, "made"):
            beat, _, time = entry["value"].rpartition(" ")
            times[beat].add(time)
        lab.expect("a deposed host commits nothing", [b for b in times if len(times[b]) > 1], [])
        await asyncio.sleep(3)
        after = [await lab.events(id) for id in ids]
        whole = [
            len(new) > len(old) and new[: len(old)] == old
            for old, new in zip(before, after, strict=True)
        ]
        lab.expect("every session keeps its events, and carries on", whole, [True] * SESSIONS)
        for id in ids:
            await lab.call("POST", f"/v1/sessions/{id}/close")


PROBES = [paused_writers]
