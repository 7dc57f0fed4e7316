"""A chat that takes a screenshot of 1.5 MB at each of 40 turns, on a replicated cluster.

python benchmarks/screenshots.py

It is run as an agent with `stoker.File`, and through the gateway with and without idempotency keys.
The model answers at once, with a digest of all the pictures that it was sent, and each answer is
checked. Every host is killed after the 30th turn.
"""

import asyncio
import base64
import hashlib
import io
import json
import tempfile
import time
from random import Random

import aiohttp
from aiohttp import web
from aiohttp.test_utils import TestServer

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig

app = stoker.App("screenshots")
model = app.model("vision")
TURNS, KILLED_AFTER, PICTURE_BYTES = 40, 30, 1_125_000
"""As base64, a picture has 1.5 MB."""


def picture(number):
    return Random(number).randbytes(PICTURE_BYTES)


@app.tool
def screenshot(number: int) -> stoker.File:
    return stoker.File.save(picture(number), "image/png")


@app.agent
async def browse() -> None:
    chat = model.chat()
    while True:
        stoker.emit(await chat.ask(screenshot(await stoker.receive(int))))


def digest_of(messages):
    urls = (it["content"][0]["image_url"]["url"] for it in messages if type(it["content"]) is list)
    return hashlib.sha256("".join(urls).encode()).hexdigest()


async def complete(request):
    message = {"role": "assistant", "content": digest_of((await request.json())["messages"])}
    return web.json_response({"choices": [{"message": message, "finish_reason": "stop"}]})


async def models(request):
    return web.json_response({"data": [{"id": "vision"}]})


async def talk(cluster, how, answer):
    messages, times = [], []
    for number in range(TURNS):
        url = f"data:image/png;base64,{base64.b64encode(picture(number)).decode()}"
        part = {"type": "image_url", "image_url": {"url": url}}
        messages.append({"role": "user", "content": [part]})
        if number == KILLED_AFTER:
            for host in (node.name for node in cluster.config.nodes if node.role == "host"):
                cluster.kill(host)
            cluster.start()
            await cluster.wait_ready()
        body = json.dumps({"model": "vision", "messages": messages}).encode()
        began = time.perf_counter()
        said = await answer(number, body)
        times.append(time.perf_counter() - began)
        assert said == digest_of(messages), said
        messages.append({"role": "assistant", "content": said})
    turns = 10, 20, KILLED_AFTER + 1, TURNS
    print(
        f"{how:24}", *(f"turn {n}: {times[n - 1]:.2f} s," for n in turns), f"all {sum(times):.0f} s"
    )


async def main():
    engine = web.Application(client_max_size=1 << 28)
    engine.add_routes([web.post("/v1/chat/completions", complete), web.get("/{any:.*}", models)])
    with tempfile.TemporaryDirectory() as top:
        async with TestServer(engine) as server, aiohttp.ClientSession() as http:
            url = str(server.make_url("")).rstrip("/")
            served = InstanceConfig(name="model", pool="vision", url=url, engine="openai")
            base = ClusterConfig(app=__file__, data=f"{top}/data", directories=top)
            config = plan(base, [[InstanceConfig(name="box")], [served]], hosts=2, globals=1)
            async with LocalCluster(config) as cluster, stoker.AsyncClient(cluster.urls) as client:
                session = await client.open("browse")

                async def by_the_agent(number, _):
                    await session.send(number)
                    return (await session.next_event()).value

                async def by_the_gateway(_, body, more={}):  # noqa: B006
                    headers = {"Content-Type": "application/json", "X-Session-ID": "s", **more}
                    route = f"{cluster.urls[0]}/v1/chat/completions"
                    async with http.post(route, data=io.BytesIO(body), headers=headers) as reply:
                        assert reply.ok, await reply.text()
                        return (await reply.json())["choices"][0]["message"]["content"]

                def with_a_key(number, body):
                    return by_the_gateway(number, body, {"Idempotency-Key": str(number)})

                await talk(cluster, "an agent", by_the_agent)
                await talk(cluster, "the gateway", by_the_gateway)
                await talk(cluster, "the gateway, with keys", with_a_key)


if __name__ == "__main__":
    asyncio.run(main())
