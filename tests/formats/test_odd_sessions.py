"""Sessions of rules 2 with odd values, restarts and half-finished clean-ups carry on.

The last release of format 2 wrote `odd-2.json` by running this file. Never record it again.
"""

import asyncio

import pytest

import stoker
from stoker import sim
from tests.formats.odd import app
from tests.formats.test_old_ledgers import record, restarted


async def fill(client):
    await client.open("values", id="values")
    loops = await client.open("loops", id="loops")
    restarting = await client.open("restarting", {"change": {}}, id="restarting")
    await restarting.send("quickly")
    await asyncio.sleep(30)
    await loops.send("for the abandoned receive")
    await restarting.send("slowly")
    await client.open("stopping", {"fails": True}, id="failing")
    cancelled = await client.open("stopping", {"fails": False}, id="cancelled")
    await asyncio.sleep(1)
    await cancelled.cancel()
    await asyncio.sleep(35)


async def finish(id, message):
    async with restarted("odd-2.json", app) as client:
        await client.session(id).send(message)
        return await client.session(id).result()


@pytest.mark.parametrize(
    ("id", "message", "result"),
    [
        ("values", {"name": "b"}, ["5:enough", ["first", ["first", "b"], [1, 2], ["a", "z"]]]),
        ("restarting", "bye", ["slowly", "ff", 2]),
    ],
)
def test_a_waiting_session_replays_as_it_ran(id, message, result):
    assert sim.run(finish(id, message)) == result


def test_a_session_that_had_abandoned_a_receive_parks_and_keeps_its_messages():
    async def story():
        async with restarted("odd-2.json", app) as client:
            await (session := client.session("loops")).send("last")
            with pytest.raises(stoker.SessionFailed, match=r"parked: the receive at .*odd\.py:\d+"):
                await session.result()
            return [each.value for each in await session.messages()]

    assert sim.run(story()) == ["for the abandoned receive", "last"]


@pytest.mark.parametrize(("id", "ending"), [("failing", "failed"), ("cancelled", "cancelled")])
def test_a_session_finishes_the_clean_up_that_it_had_begun(id, ending):
    async def story():
        async with restarted("odd-2.json", app) as client:
            session = client.session(id)
            if id == "cancelled":
                with pytest.raises(stoker.SessionFailed, match="when Stoker was upgraded"):
                    await session.result()
                await session.resume()
            with pytest.raises(stoker.SessionFailed, match="bad" if id == "failing" else None):
                await session.result()
            assert (await session.status()).state == ending
            assert (await session.next_event()).value == "cleaning"

    sim.run(story())


if __name__ == "__main__":
    sim.run(record("odd-2.json", app, fill))
