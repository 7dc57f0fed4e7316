"""A node that stood still reads what has arrived before it believes its timers."""

import asyncio
import time

from aiohttp import web

from stoker.protocol.outcomes import OutcomeStatus
from tests.engines.mock import ask, engine_on, said


async def test_a_reply_that_came_during_a_pause_is_in_time():
    async def answer_and_pause(request):
        time.sleep(1.5)  # noqa: ASYNC251
        await asyncio.sleep(0.01)
        return web.json_response(said("in time"))

    async with engine_on(answer_and_pause) as (engine, _):
        assert (await ask(engine, timeout_s=0.5)).status is OutcomeStatus.OK
