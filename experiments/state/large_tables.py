"""Ways to tell whether a call has changed a large global. CPU time, and memory that a fork loses.

python experiments/state/large_tables.py
"""

import marshal
import os
import time
from itertools import chain
from operator import is_

import msgspec
import psutil
from xxhash import xxh3_128_digest

TABLES = {
    "100,000 texts": lambda: {f"key {n}": f"value {n}" for n in range(100_000)},
    "100,000 small dicts": lambda: [{"id": n, "name": f"n{n}"} for n in range(100_000)],
}


def by_identity(table):
    def items():
        found = [table, *(each for each in table if type(each) is dict)]
        return [*chain(*found), *chain(*(each.values() for each in found if type(each) is dict))]

    first = items()
    return lambda: all(map(is_, items(), first))


def by_marshal(table):
    return lambda: xxh3_128_digest(marshal.dumps(table, 2))


def by_msgpack(table):
    return lambda: xxh3_128_digest(msgspec.msgpack.encode(table))


def measure(way, table):
    before = psutil.Process().memory_full_info().uss
    check, times = way(table), []
    for _ in range(7):
        began = time.process_time()
        check()
        times.append(time.process_time() - began)
    grown = psutil.Process().memory_full_info().uss - before
    print(f"  {way.__name__:12}{min(times) * 1e3:7.1f} ms{grown / 1e6:7.1f} MB", flush=True)


for title, make in TABLES.items():
    print(title, flush=True)
    table = make()
    for way in (by_identity, by_marshal, by_msgpack):
        if not os.fork():
            measure(way, table)
            os._exit(0)
        os.wait()
