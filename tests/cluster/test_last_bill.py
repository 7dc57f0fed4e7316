"""A host that is stopped bills the gateway requests that it has just answered."""

import openai

from stoker.client import AsyncClient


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
