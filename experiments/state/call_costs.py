"""CPU time for an object with a process of its own: its start, and each call with its snapshot.

It is compared with the design in which every call runs in a new fork, restored from the snapshot.
It measures release 0.4.0, so run it from the root of that release's checkout:

python -m experiments.state.call_costs
"""

import os
import resource
import time

from tests.workflow.objects import Process
from tests.workflow.test_objects import source

LIBRARIES = """
import json, logging, os, re, requests, numpy, pydantic
from pathlib import Path
log, SESSION = logging.getLogger("app"), requests.Session()
class Row(pydantic.BaseModel):
    name: str
"""
USES_THEM = """
log.debug(x); SESSION.headers; Row(name=x).model_dump(); numpy.zeros(3).sum(); Path(x).name
return json.dumps(re.sub("a", "b", os.path.join(x, os.environ.get("HOME", ""))))
"""
LAZY = """
IT = None
def table():
    global IT
    if IT is None: IT = list(range(50_000))
    return IT
"""
LOOP = "n = 0\nfor i in range(20_000): n += abs(i)\nif x == 'never': table()"
CASES = {
    "one attribute": source("", "", "self.last = x"),
    "names six libraries": source(LIBRARIES, "", USES_THEM),
    "names 2,000 small dicts": source("T = [{'id': n} for n in range(2000)]", "", "return T[0]"),
    "names 100,000 texts": source("T = {str(n): 'a' for n in range(100_000)}", "", "return T['1']"),
    "loads a table on first use": source(LAZY, "", "return table()[0]"),
    "computes": source("", "", LOOP),
    "computes, with a load yet to run": source(LAZY, "", LOOP),
}


def cpu_s():
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.process_time() + used.ru_utime + used.ru_stime


def best_us(work, repeats):
    def once():
        began = cpu_s()
        for _ in range(repeats):
            work()
        return (cpu_s() - began) / repeats

    return min(once() for _ in range(5)) * 1e6


def in_a_fork(process, state):
    if not os.fork():
        process.open(state).use("a")
        os._exit(0)
    os.wait()


def report(title, code):
    untouched, process = Process(code), Process(code)
    start = best_us(lambda: type(process.lifecycle)(process.module.It, True), 1)
    (it := process.open()).use("a")
    warm = best_us(lambda: it.use("a"), 20)
    forked = best_us(lambda: in_a_fork(untouched, it.state), 4)
    print(f"{title:34}{start:10,.0f}{warm:10,.0f}{forked:14,.0f}")


if __name__ == "__main__":
    print(f"{'microseconds':34}{'start':>10}{'a call':>10}{'in a new fork':>14}")
    for case in CASES.items():
        report(*case)
