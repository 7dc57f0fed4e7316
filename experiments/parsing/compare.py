"""Where to check a 16 MB body: how long it takes, and how long a light neighbour then waits.

    python experiments/parsing/compare.py

The neighbour does what a turn does to a host's loop: 40 short waits, one after another.
"""

import asyncio
import time

import uvloop

from stoker.api.checks import check_message
from stoker.api.parsing import Parsers

BODIES = {
    "rows": b"[%b0]" % (b'{"id":1,"tags":["a"],"xy":[1,2]},' * 480_000),
    "50 deep": b"[%b0]" % ((b"[" * 50 + b"]" * 50 + b",") * 158_000),
}


async def neighbour(until):
    longest_s = 0.0
    while not until.done():
        began = time.perf_counter()
        for _ in range(40):
            await asyncio.sleep(0.001)
        longest_s = max(longest_s, time.perf_counter() - began)
    return longest_s


async def main():
    parsers = Parsers()
    await parsers.call("", check_message, b"0")

    async def on_the_loop(body):
        await asyncio.sleep(0.01)
        check_message(body)

    async def on_a_thread(body):
        await asyncio.to_thread(check_message, body)

    async def in_a_process(body):
        await parsers.call("", check_message, body)

    for way in (on_the_loop, on_a_thread, in_a_process):
        for name, body in BODIES.items():
            began, checking = time.perf_counter(), asyncio.create_task(way(body))
            waited_ms = 1e3 * await neighbour(checking)
            took_ms = 1e3 * (time.perf_counter() - began)
            print(
                f"{way.__name__:14} {name:8} took {took_ms:5.0f} ms, neighbour {waited_ms:5.0f} ms"
            )
    parsers.close()


uvloop.run(main())
