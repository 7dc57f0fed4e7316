"""How much of a session's waking lies between a message and its agent."""

import asyncio

import pytest

from stoker.protocol.attachments import may_have_any
from tests.host.rig import reach, simulated, turn


async def resting(c):
    session = await c.user.open("mirror", id="s")
    assert await turn(session, 1) == 1
    await reach(lambda: c.counters()["sessions_evicted"], within_s=300)


@simulated(hosts=1)
async def test_a_session_loads_while_a_new_handle_waits_for_its_generation(c):
    await resting(c)
    c.network.weather.commit_s = 0.2
    sending = asyncio.create_task(c.user.session("s").send(2))
    await asyncio.sleep(0.1)
    assert c.counters()["sessions_loaded"] == 1
    await sending


@simulated(hosts=1)
async def test_a_reader_that_asks_for_the_generation_wakes_nothing(c):
    await resting(c)
    await c.user.session("s")._pin()
    await asyncio.sleep(5)
    assert not c.counters()["sessions_loaded"]


@pytest.mark.parametrize(
    ("message", "may"),
    [
        (b'{"role":"user","content":"a \\"$file\\""}', False),
        (b'{"role":"user","content":[{"type":"text","text":{"$file":"f"}}]}', True),
        (b'{"role":"tool","tool_call_id":"1","content":{"$file":"f"}}', True),
        (b'{"content":[{"type":"text","text":"a"}],"role":"user"}', False),
    ],
)
def test_only_messages_with_parts_are_searched_for_files(message, may):
    assert may_have_any(message) is may
