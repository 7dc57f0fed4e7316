"""A design that lost: a rehearsal runs each call of a plain class in a fork, as a cluster does.

It prints what a test would see with and without the fork. It patches a method that has since gone,
so run it in a checkout of commit 6577dd4e.
"""

import asyncio
import os
import threading
from unittest import mock

import msgspec
from stoker.testing.stage import Stage

import stoker
from stoker.protocol.outcomes import Result
from stoker.testing import Rehearsal
from stoker.testing.clock import SkippingLoop

app = stoker.App("forked")
API, PRIVATE = mock.Mock(), threading.Event()
in_this_process = Stage._call_method


async def in_a_fork(*arguments):
    source, sink = os.pipe()
    if (child := os.fork()) == 0:
        try:
            result = SkippingLoop().run_until_complete(in_this_process(*arguments))
            os.write(sink, msgspec.msgpack.encode(result))
        finally:
            os._exit(0)
    return answer_of(child, source, sink)


def answer_of(child, source, sink):
    os.close(sink)
    with open(source, "rb") as answer:
        data = answer.read()
    os.waitpid(child, 0)
    return msgspec.msgpack.decode(data, type=Result)


@app.stateful
class Pager:
    async def turn(self) -> tuple[int, bool]:
        await asyncio.sleep(10)
        was_set = PRIVATE.is_set()
        PRIVATE.set()
        return API.get(), was_set


@app.agent
async def read() -> list[tuple[int, bool]]:
    pager = Pager()
    return [await pager.turn() for _ in range(3)]


if __name__ == "__main__":
    for how in in_this_process, in_a_fork:
        API.get = mock.Mock(side_effect=[1, 2, 3])
        PRIVATE.clear()
        with mock.patch.object(Stage, "_call_method", how), Rehearsal(app, read) as session:
            pages, kept = zip(*session.result, strict=True)
            calls, clock_s = API.get.call_count, session.elapsed_s
            print(f"{how.__name__}: {kept=} {pages=} {calls=} {clock_s=}")
