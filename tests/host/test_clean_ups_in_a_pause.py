"""Calls that go on after a cancel do not keep a paused tenant's session from cleaning up."""

import asyncio

import pytest

import stoker
from tests.host.rig import crash_hosts, reach_state, simulated
from tests.host.test_held_for_space import pause_switch


def add_read(c):
    @c.app.tool
    async def read(size: int, seconds: float) -> str:
        await asyncio.sleep(seconds)
        return "x" * size

    return read


async def cancel_in_a_pause(c, monkeypatch):
    switch = pause_switch(c, monkeypatch)
    session = await c.user.open("job", {})
    await asyncio.sleep(2)
    switch(True)
    await asyncio.sleep(20)
    await session.cancel()
    return session, switch


@pytest.mark.parametrize("takeover", [False, True])
@pytest.mark.parametrize(("count", "size"), [(16, 20_000), (200, 3000)])
@simulated(hosts=1)
async def test_earlier_calls_leave_a_clean_up_its_room(c, monkeypatch, count, size, takeover):
    read = add_read(c)

    @c.app.agent
    async def job() -> None:
        try:
            for each in [read(size, 5) for _ in range(count)]:
                await each
        finally:
            await asyncio.sleep(20)
            await stoker.emit(len(await read(200_000, 1)))

    session, _ = await cancel_in_a_pause(c, monkeypatch)
    if takeover:
        await crash_hosts(c)
    await reach_state(session, "cancelled", within_s=200)
    assert (await session.next_event()).value == 200_000


@pytest.mark.parametrize(
    ("size", "pause_s", "outcome"),
    [(200_000, 60, 200_000), (300_000, 20, 300_000), (300_000, 60, "Paused")],
)
@simulated(hosts=1)
async def test_a_clean_up_awaits_an_earlier_call(c, monkeypatch, size, pause_s, outcome):
    read = add_read(c)

    @c.app.agent
    async def job() -> None:
        reading = read(size, 5)
        try:
            await stoker.receive()
        finally:
            try:
                stoker.emit(len(await reading))
            except stoker.CallFailed as error:
                stoker.emit(error.kind)

    session, switch = await cancel_in_a_pause(c, monkeypatch)
    await asyncio.sleep(pause_s)
    switch(False)
    assert (await session.next_event()).value == outcome
    await reach_state(session, "cancelled", within_s=2)


@simulated(hosts=1)
async def test_an_object_keeps_its_state_if_a_method_s_result_is_given_up(c, monkeypatch):
    @c.app.stateful
    class Till:
        total: int = 0

        async def add(self, n: int) -> str:
            self.total += n
            return "x" * self.total

    @c.app.agent
    async def job() -> None:
        await (till := Till()).add(1)
        try:
            await stoker.receive()
        finally:
            with pytest.raises(stoker.CallFailed, match="paused"):
                await till.add(300_000)
            await stoker.emit(await till.add(1))

    session, _ = await cancel_in_a_pause(c, monkeypatch)
    await reach_state(session, "cancelled", within_s=40)
    assert (await session.next_event()).value == "xx"
