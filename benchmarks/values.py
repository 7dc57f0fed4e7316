"""What writing and checking a value costs, and reading it, beside Pydantic or msgspec alone.

python benchmarks/values.py
"""

import dataclasses
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import msgspec
import pydantic

from stoker.workflow.encoding.checked import checked_codec
from stoker.workflow.encoding.clients import write_message


class Model(pydantic.BaseModel):
    name: str
    count: int
    price: float
    tags: list[str]
    note: str | None = None


@dataclasses.dataclass
class Record:
    name: str
    count: int
    price: float
    tags: list[str]


SHAPES: dict[str, tuple[Any, Callable[..., Any]]] = {
    "models": (Model, partial(Model, note="set")),
    "models with a field unset": (Model, Model),
    "dataclasses": (Record, Record),
    "dicts": (dict[str, Any], dict),
}


def best_us(work: Callable[[], object], repeats: int) -> float:
    times = []
    for _ in range(5):
        began = time.thread_time()
        for _ in range(repeats):
            work()
        times.append(time.thread_time() - began)
    return min(times) / repeats * 1e6


def main() -> None:
    print("value | items | write, us (times the library's) | read | a client's write")
    for name, (item, make) in SHAPES.items():
        for count in 1, 100, 10_000:
            value = [
                make(name=f"item {n}", count=n, price=n / 8, tags=["a", "b"]) for n in range(count)
            ]
            kind: Any = list[item]  # type: ignore[valid-type]
            write: Callable[..., Any] = msgspec.json.encode
            read: Callable[..., Any] = msgspec.json.Decoder(kind).decode
            if item is Model:
                adapter = pydantic.TypeAdapter(kind)
                write, read = adapter.dump_json, adapter.validate_json
            codec = checked_codec(kind)
            data = codec.encode(value, "it")
            assert codec.decode(data, "it") == value
            cells, repeats = [], 1 + 1000 // count
            for ours, theirs in (
                (partial(codec.encode, value, "it"), partial(write, value)),
                (partial(codec.decode, data, "it"), partial(read, write(value))),
                (partial(write_message, value), partial(write, value)),
            ):
                took_us = best_us(ours, repeats)
                cells.append(f"{took_us:,.1f} ({took_us / best_us(theirs, repeats):.1f})")
            print(name, count, *cells, sep=" | ")


if __name__ == "__main__":
    main()
