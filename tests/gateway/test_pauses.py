"""A gateway's sessions while their tenant is paused for space."""

from stoker.host.core.events import TenantsPaused
from tests.gateway.test_gateway import create, standin  # noqa: F401


async def test_a_quiet_session_forgets_its_chats_in_a_pause(gateway, standin, until):  # noqa: F811
    async with gateway(standin, speed=150, keyed=True) as cluster:
        runtime = cluster.host._rt
        await until(lambda: all(len(host.shards) == 2 for host in cluster.hosts))  # None will move.

        def histories():
            return [each.history for s in runtime.shards.values() for each in s.sessions.values()]

        for number in range(1000):  # until this host owns one
            await create(cluster.client(f"s{number}"))
            if histories():
                break
        await create(cluster.client(f"s{number}"))  # so it will have to set its alarm again
        runtime.handle(TenantsPaused({"ann": "full"}))
        (history,) = histories()
        assert any(history.journals.values())
        await until(lambda: not any(history.journals.values()))
