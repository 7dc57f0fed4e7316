"""Ways to tell whether JSON nests deeper than a limit, on 8 MB values.

python experiments/nesting/compare.py
"""

import re
import time
from itertools import accumulate

import msgspec

from stoker.api.checks import NESTING_MAX
from stoker.workflow.encoding.nesting import nests_deeper

_STRING = rb'"(?:[^"\\]++|\\.)*+"'


def parse_and_walk(json):
    level = [msgspec.json.decode(json)]
    for _ in range(NESTING_MAX):
        level = [
            child
            for value in level
            if isinstance(value, list | dict)
            for child in (value.values() if isinstance(value, dict) else value)
        ]
    return any(isinstance(value, list | dict) for value in level)


def running_sum(json):
    steps = dict.fromkeys(range(256), 0) | {91: 1, 123: 1, 93: -1, 125: -1}
    return max(accumulate(map(steps.get, re.sub(_STRING, b"", json))), default=0) > NESTING_MAX


def _unrolled():
    flat = rb'[^"\[\]{}]++|' + _STRING
    pattern = b"(?:%b)*+" % flat
    for _ in range(NESTING_MAX):
        pattern = rb"(?:%b|[\[{]%b[\]}])*+" % (flat, pattern)
    return re.compile(pattern)


def one_regex(json, pattern=_unrolled()):  # noqa: B008
    return pattern.fullmatch(json) is None


def peel_pairs(json):
    return nests_deeper(json, NESTING_MAX)


def nested(depth):
    return nested(depth - 1).join([b"[", b"]"]) if depth else b"1"


VALUES = {
    "text": msgspec.json.encode("0123456789abcde\n" * 500_000),
    "code": msgspec.json.encode('f(x["a"]) {\n' * 550_000),
    "objects": msgspec.json.encode([{"id": n, "tags": ["a", "b"]} for n in range(260_000)]),
    "63 deep": b"[%b]" % b",".join([nested(62)] * 64_000),
}

print(f"{'ms':16}", *(f"{name:>9}" for name in VALUES))
for way in (parse_and_walk, running_sum, one_regex, peel_pairs):
    assert way(nested(NESTING_MAX + 1)) and not way(nested(NESTING_MAX))
    took_ms = []
    for value in VALUES.values():
        began = time.process_time()
        assert not way(value)
        took_ms.append(1e3 * (time.process_time() - began))
    print(f"{way.__name__:16}", *(f"{ms:9.0f}" for ms in took_ms))
