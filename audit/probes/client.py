"""The Python client's own claim: through a failover, no event is skipped or repeated."""

import asyncio
import ssl

import stoker


async def python_client(lab):
    trust = ssl.create_default_context(cafile=lab.plan.folder / "tls" / "ca.crt")
    hosts, calm = [*lab.wire.hosts.values()], asyncio.Event()

    async def talk(client):
        session, sent = await client.open("echo"), []

        async def follow():
            return [event.value async for event in session.events()]

        follower = asyncio.create_task(follow())
        while not calm.is_set():
            await session.send(len(sent))
            sent.append(len(sent))
            await asyncio.sleep(0.05)
        await session.send("bye")
        return await follower == sent

    async with stoker.AsyncClient(hosts, token=lab.plan.tokens["red"], ssl=trust) as client:
        talks = asyncio.gather(*(talk(client) for _ in range(12)))
        for host in lab.nodes("host"):
            links = [(host.name, member) for member in lab.plan.names("ledger")]
            for fault in (host.down, host.paused):
                async with fault():
                    await asyncio.sleep(3)
                await lab.wire.ready()
            with lab.machine.network.cut(links):
                await asyncio.sleep(3)
        calm.set()
        lab.expect("each message is heard once, and in order", await talks, [True] * 12)


PROBES = [python_client]
