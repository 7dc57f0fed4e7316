"""Values near the limit, down every path that a value takes, among overlapping faults."""

import asyncio
import os
import random

from xxhash import xxh32_hexdigest

from audit import sabotage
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


async def hosts_and_their_blobs(lab):
    """Hosts are deposed while they write and sweep, and die between a blob and its commit."""
    nodes, done = lab.nodes("ledger", "host"), asyncio.Event()

    async def restart_with(source):
        for node in nodes:
            node.source = source
        await lab.restart("ledger", "host")
        await lab.wire.ready()

    async def feed(id, size):
        while not done.is_set():
            if await lab.send(id, text := os.urandom(size // 2).hex()) == 200:
                sent[id].append(text)
            await asyncio.sleep(0.3)

    async def is_whole(id):
        readable = (await lab.call("GET", f"/v1/sessions/{id}/events")).status == 200
        return readable and await lab.events(id, len(sent[id])) == sent[id]

    def files():
        """Earlier probes' sessions may get blobs meanwhile. A name begins with its session's."""
        paths = (path for node in lab.nodes("ledger") for path in node.disk.glob("blobs/*/h*"))
        return [path for path in paths if path.name[1:9] in owners]

    await restart_with(
        sabotage.changed(sabotage.HURRY + sabotage.DAWDLE, lab.plan.folder / lab.name())
    )
    try:
        sent = {await lab.open("echo"): [] for _ in range(16)}
        uids = [f"{id}~{(await lab.status(id))['generation']}" for id in sent]
        owners = {xxh32_hexdigest(uid.encode()) for uid in uids}
        feeding = asyncio.gather(*map(feed, sent, [800, 40_000] * 8))
        await asyncio.sleep(6)
        for host in lab.nodes("host"):
            async with host.paused():
                await asyncio.sleep(6)
            await asyncio.sleep(5)
        for _ in range(3):
            await lab.restart("host")
            await lab.wire.ready()
            await asyncio.sleep(random.uniform(4, 8))
        done.set()
        await feeding
        await lab.restart("host")
        lost = [id for id in sent if not await is_whole(id)]
        lab.expect("every confirmed value is whole", lost, [])
        lab.expect(f"  the {sum(map(len, sent.values()))} are in blobs", bool(files()), True)
        if not lost:
            for id in sent:
                await lab.call("DELETE", f"/v1/sessions/{id}")
            gone = await lab.until(lambda: not files())
            lab.expect("  deleting their sessions leaves no blob on any disk", gone, True)
    finally:
        await restart_with("")


PROBES = [large_values_in_a_storm, hosts_and_their_blobs]
