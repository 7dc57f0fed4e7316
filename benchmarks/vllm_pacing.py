"""Brief turns beside long prefills, on vLLM's real server, tokeniser and scheduler.

No model runs: the worker sleeps for as long as a GPU's step would take. `make test-real
ENGINES=vllm` sets vLLM up, and then:

    STOKER_REAL=.tools python -m benchmarks.vllm_pacing sticky aware
"""

import asyncio
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from random import Random
from statistics import quantiles

import stoker

READERS, USERS, THINK_S = 3, 6, 3.0
WARM_UP_S, MEASURE_S = 60, 120

app = stoker.App("pacing")
model = app.model("small", ignore_eos=True)


@app.agent
async def reader(name: str) -> None:
    """One long turn, which reads a new document of about 50,000 tokens every few seconds."""
    for number in range(1000):
        await model.ask(f"{name} {number} " + "one more word " * 16_000, max_tokens=200)
        stoker.emit(number)
        await asyncio.sleep(6)


@app.agent
async def user() -> None:
    while True:
        stoker.emit(await model.ask(await stoker.receive(str), max_tokens=80))


async def play(url: str) -> str:
    began_s, turns_s, documents = time.monotonic(), [], []

    async def talk(rng: Random) -> None:
        session = await client.open("user")
        while True:
            await asyncio.sleep(rng.expovariate(1 / THINK_S))
            asked_s = time.monotonic()
            await session.send(f"Question {rng.random()}")
            await session.next_event()
            if asked_s > began_s + WARM_UP_S:
                turns_s.append(time.monotonic() - asked_s)

    async def read(number: int) -> None:
        session = await client.open("reader", {"name": f"{began_s} {number}"})
        while await session.next_event():
            documents.append(time.monotonic() > began_s + WARM_UP_S)

    with suppress(TimeoutError):
        async with stoker.AsyncClient(url) as client, asyncio.timeout(WARM_UP_S + MEASURE_S):
            await asyncio.gather(*map(read, range(READERS)), *map(talk, map(Random, range(USERS))))
    cuts = quantiles(turns_s, n=100)
    times = f"p50 {cuts[49]:.2f} s, p90 {cuts[89]:.2f} s, p99 {cuts[98]:.2f} s"
    return f"{len(turns_s)} brief turns: {times}; {sum(documents)} documents read"


async def main(policies: list[str], folder: Path) -> None:
    from stoker.cluster.configuration.layout import free_port
    from stoker.cluster.machine.processes import ChildProcess
    from tests.real.servers import KEY, Vllm

    server = Vllm("vllm", "vllm", folder)
    server.flags += """ --worker-cls vllm_worker.TimedWorker --max-model-len 65536 --max-num-seqs 64
        --max-num-batched-tokens 8192 --num-gpu-blocks-override 65536"""
    server.env = server.env | {"VLLM_ALLOW_LONG_MAX_MODEL_LEN": "1"}
    server.start()
    try:
        while not await server.is_up():  # noqa: ASYNC110
            await asyncio.sleep(1)
        for policy in policies:
            port = free_port()
            command = f"""{Path(sys.executable).with_name("stoker")} dev {__file__} --port {port}
                --data {folder / str(port)} --model small={server.url} --engine vllm --slots 64
                --api-key-env ENGINE_KEY --policy {policy}"""
            node = ChildProcess(command.split(), folder / f"{port}.log", {"ENGINE_KEY": KEY})
            try:
                print(f"{policy}: {await play(f'http://127.0.0.1:{port}')}", flush=True)
            finally:
                node.kill()
    finally:
        server.kill()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(main(sys.argv[1:], Path(folder)))
