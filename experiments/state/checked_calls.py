"""CPU time of a method's call with its check and its snapshot, without a worker's pipe or fork.

It also runs on release 0.4.0, for comparison: python experiments/state/checked_calls.py
"""

import asyncio
import importlib
import os
import sys
import tempfile
import time
from pathlib import Path

from stoker.workflow.objects import lifecycle

APP = """
import stoker
app = stoker.App("costs")
{top}
@app.stateful
class It:
    def __init__(self): self.calls, self.it = 0, {held}
    async def use(self) -> None: self.calls += 1
"""
RECORDS = "[{'id': n} for n in range(1000)]"
CLIENTS = """import httpx, logging, openai
LOG, API, AI = logging.getLogger("a"), httpx.Client(), openai.OpenAI(api_key="k")"""
CASES = {
    "two attributes": ("", "''"),
    "a logger and two clients": (CLIENTS, "''"),
    "1,000 records in a global": (f"TABLE = {RECORDS}", "''"),
    "1,000 records on self": ("", RECORDS),
}


async def best_us(method, repeats=30):
    held, times = await method.open(b"{}", None), []
    for _ in range(10):
        began = time.process_time()
        for _ in range(repeats):
            await method.call(b"{}", held)
            await method.snapshot(held)
        times.append((time.process_time() - began) / repeats)
    return min(times) * 1e6


def report(title, shared):
    top, held = CASES[title]
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "costs.py").write_text(APP.format(top=top, held=held))
        sys.path.insert(0, folder)
        method = importlib.import_module("costs").app.routines["It.use"]
        lifecycle.run_plain_code_with(print) if shared else lifecycle.claim_process()
        took_us = asyncio.run(best_us(method))
    print(f"{title:28}{'shared' if shared else 'own':8}{took_us:8,.0f} us", flush=True)


if __name__ == "__main__":
    for title in CASES:
        for shared in (False, True):
            if not os.fork():
                report(title, shared)
                os._exit(0)
            os.wait()
