"""CPU for one model call, in the adapter and in a stand-in server, by the size of the prompt."""

import asyncio
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import psutil
import uvloop
from msgspec.structs import replace

from stoker.cluster.configuration.layout import free_port
from stoker.cluster.machine.processes import ChildProcess
from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.engines import open_engine
from stoker.protocol.outcomes import OutcomeStatus
from stoker.standins.server import FleetSpec, Served
from stoker.standins.spec import ModelSpec
from stoker.standins.text import instruction, text

AT_ONCE = 32
CASES = [
    (1, False, 6400),
    (40, False, 6400),
    (400, False, 1280),
    (40, True, 1280),
    (1000, False, 320),
    (1000, True, 320),
]
"""Messages of 500 tokens, whether to stream, and calls."""


async def measure(engine, server, count, stream, calls):
    contents = [text(n, 500) + instruction(150) for n in range(count)]
    messages = [msgspec.json.encode({"role": "user", "content": each}) for each in contents]
    completion = Completion("chat", messages, b"{}")
    if stream:
        completion = replace(completion, on_text=len, is_watched=lambda: True)

    async def call_on():
        for _ in range(calls // AT_ONCE):
            assert (await engine.complete(completion)).status is OutcomeStatus.OK

    began, server_began = time.process_time(), sum(server.cpu_times()[:2])
    await asyncio.gather(*(call_on() for _ in range(AT_ONCE)))
    spent = time.process_time() - began, sum(server.cpu_times()[:2]) - server_began
    adapter_us, server_us = (1e6 * each / calls for each in spent)
    case = f"{2 * count} KB{', streamed' if stream else ''}"
    print(f"{case:16} adapter {adapter_us:5.0f} us   stand-in {server_us:5.0f} us")


async def run(folder):
    port, path = free_port(), folder / "fleet.json"
    spec = ModelSpec(time_factor=0.01, cache_tokens=10**8, adapter="vllm", by_token=True)
    path.write_bytes(msgspec.json.encode(FleetSpec([Served("m", port, spec)])))
    child = ChildProcess([sys.executable, "-m", "stoker.standins", str(path)], folder / "log")
    url = f"http://127.0.0.1:{port}"
    engine = open_engine(InstanceConfig(name="m", pool="p", engine="vllm", url=url))
    try:
        while not await engine.describe():  # noqa: ASYNC110
            await asyncio.sleep(0.2)
        for case in CASES:
            await measure(engine, psutil.Process(child.pid), *case)
    finally:
        await engine.close()
        await child.stop()


def main():
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run(run(Path(folder)))


if __name__ == "__main__":
    main()
