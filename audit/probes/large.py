"""Values near the limit, down every path that a value takes, among overlapping faults."""

import asyncio
import random

from audit.probes.app import fingerprint, large_text

STORM_S = 50
SIZES = [33_000, 66_000, 270_000, 1_100_000, 4_200_000, 12_000_000]


async def large_values_in_a_storm(lab):
    sent, wrongs = {}, []

    async def ask(method, path, body=None):
        limit_s = random.choice([0.1, 5, 20, 20])
        while (reply := await lab.wire.once(method, path, "red", body, None, limit_s)).status in (
            0,
            429,
            503,
        ):
            limit_s = 20
            await asyncio.sleep(0.3)
        assert reply.status == 200, reply
        return reply.body

    async def check(id):
        while not (page := await ask("GET", f"/v1/sessions/{id}/events?wait_s=5"))["events"]:
            if page["status"]["state"] not in ("working", "waiting"):
                return wrongs.append((id, page["status"]))
        value = page["events"][0]["value"]
        seen = [*value["fingerprints"], fingerprint(value["text"])]
        wrongs.extend([(id, seen)] * (seen != [sent[id]] * 4))

    async def use(storm, size):
        while not storm.done():
            id = lab.name()
            text = await asyncio.to_thread(large_text, id, size + random.randrange(100))
            sent[id] = fingerprint(text)
            await ask("PUT", f"/v1/sessions/{id}", {"agent": "courier"})
            await ask("PUT", f"/v1/sessions/{id}/messages/m", text)
            await check(id)
            await asyncio.sleep(2)

    async with lab.hurried():
        async with lab.storm(STORM_S) as storm:
            await asyncio.wait_for(asyncio.gather(*(use(storm, size) for size in SIZES)), 300)
        lab.expect(f"{len(sent)} large values arrive whole", wrongs, [])
        wrongs.clear()
        await lab.restart()
        for id in sent:
            await ask("PUT", f"/v1/sessions/{id}/messages/again", "again")
            await check(id)
            wrongs.extend([id] * (await lab.result(id) != [sent[id]] * 2))
            await lab.call("DELETE", f"/v1/sessions/{id}")
        lab.expect("  and are whole in events, journals and snapshots after a blackout", wrongs, [])


PROBES = [large_values_in_a_storm]
