"""What a call costs inside a worker, without its loop or its pipe, and what encoding costs a host.

python benchmarks/method_calls.py
"""

import time
from typing import NamedTuple

from msgspec import Struct

import stoker
from stoker.workflow.encoding.values import to_json

app = stoker.App("costs")
TEXT = "some plain words " * 120


class Order(Struct, array_like=True):
    step: int
    text: str


class Answer(NamedTuple):
    turn: int
    text: str


@app.tool
async def echo(order: Order) -> Order:
    return order


@app.stateful
class Box:
    def __init__(self) -> None:
        self.calls, self.place = 0, ""

    async def echo(self, order: Order) -> Order:
        self.calls += 1
        return order


def finish(coroutine):
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return stop.value


def report(title, work, repeats=2000):
    def once():
        began = time.process_time()
        for _ in range(repeats):
            work()
        return (time.process_time() - began) / repeats

    print(f"{title:32}{min(once() for _ in range(15)) * 1e6:8.2f} us")


def main():
    tool, method, order = app.routines["echo"], app.routines["Box.echo"], Order(1, TEXT)
    args, box = tool.signature.encode((order,), {}), finish(method.open(b"{}", None))
    answer, rows = Answer(1, TEXT), [{"id": n, "name": "a"} for n in range(1000)]
    report("encode the arguments", lambda: tool.signature.encode((order,), {}))
    report("decode the arguments", lambda: tool.signature.decode(args))
    report("encode an event", lambda: to_json(answer, "", []))
    report("encode an event of 1,000 dicts", lambda: to_json(rows, "", []), 50)
    report("a tool's call", lambda: finish(tool.call(args)))
    report("a method's call", call := lambda: finish(method.call(args, box)))
    report("with its restore and snapshot", lambda: (call(), finish(method.snapshot(box))))


if __name__ == "__main__":
    main()
