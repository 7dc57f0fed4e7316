"""A host that is stopped or killed bills the gateway requests that it has just answered."""

from contextlib import suppress
from functools import partial

import openai
import psutil

from stoker.client import AsyncClient
from stoker.errors import Unavailable


async def test_a_stopping_host_bills_its_last_requests(stoker, ready, until):
    first = stoker("dev", "app.py", "--port", "0")
    async with openai.AsyncOpenAI(base_url=f"{await ready(first)}/v1", api_key="none") as client:
        for _ in range(3):
            hello = {"role": "user", "content": "Hello"}
            await client.chat.completions.create(model="coder", messages=[hello], max_tokens=1)
    await first.stop()
    async with AsyncClient(await ready(stoker("dev", "app.py", "--port", "0"))) as client:

        async def steps():
            return sum(row.steps for row in (await client.usage()).rows) == 3

        await until(steps)


async def test_a_killed_host_s_next_process_sends_the_bills_that_its_ledger_could_not_take(
    etcd, stoker, ready, until
):
    def processes(word):
        started = psutil.Process(up.pid).children(recursive=True)
        return [each for each in started if word in " ".join(each.cmdline())]

    url = await ready(up := stoker("up", "app.py", "--port", "0", "--hosts", "1"))
    async with openai.AsyncOpenAI(base_url=f"{url}/v1", api_key="none") as client:
        chat = [{"role": role, "content": "Hello"} for role in ("user", "assistant", "user")]
        ask = partial(client.chat.completions.create, model="coder", messages=chat, max_tokens=1)
        await ask()
        for member in (members := processes("--initial-cluster")):
            member.suspend()
        for _ in range(3):
            await ask()
        processes(" host-0")[0].kill()
        for member in members:
            member.kill()  # Or they might yet take the bill that is on its way.
    async with AsyncClient(url) as client:

        async def steps():
            with suppress(Unavailable):
                return sum(row.steps for row in (await client.usage()).rows) == 4

        await until(steps)
