"""Sessions of rules 4 with dropped generators, cancelled groups and children, and stopped calls
that keep their work, replay as they ran.

Release 0.5.0 wrote `loose-4.json` by running this file, and passes it. Never record it again.
"""

import asyncio

import pytest

from stoker import sim
from tests.formats.loose import app
from tests.formats.test_old_ledgers import record, restarted

RESULTS = {
    "generator": ["closed []", "last", "after"],
    "group": ["abcde", "last"],
    "parent": ["early", "late", "last"],
    "keeper": ["first", "stopped", "bad", "last"],
    "talker": ["TokenUsage(prompt_tokens=0, cached_tokens=0, output_tokens=0)", "4:last"],
}


async def fill(client):
    for name in RESULTS:
        await client.open(name, id=name)
    await asyncio.sleep(60)


@pytest.mark.parametrize("name", RESULTS)
def test_a_waiting_session_replays_as_it_ran(name):
    async def story():
        async with restarted("loose-4.json", app) as client:
            await client.session(name).send("last")
            return await client.session(name).result()

    assert sim.run(story()) == RESULTS[name]


def test_a_cancelled_child_finishes_the_clean_up_that_its_parent_did_not_wait_for():
    async def story():
        async with restarted("loose-4.json", app) as client:
            session = client.session("parent")
            return [(await session.next_event()).value for _ in range(2)]

    assert sim.run(story()) == ["went on", "tidied"]


if __name__ == "__main__":
    sim.run(record("loose-4.json", app, fill))
