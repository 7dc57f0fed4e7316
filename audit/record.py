"""The record: what each witness saw, as lines of JSON, and the values that it is written in.

A value is `label#nonce`. The label names a call, and the nonce is new on every attempt, so a future
that resolves twice shows two values. A failure is `label#!Kind`.
"""

import hashlib
import json
import os
import re
import secrets
import time
from functools import cache
from pathlib import Path
from random import Random

FOLDER_VARIABLE = "AUDIT_RECORDS"
VALUE = re.compile(r"[\w/.-]+#!?\w+")
_BOOTED_AT = os.environ.get("AUDIT_BOOTED_AT")


def _path(folder):
    return Path(folder) / f"{os.uname().nodename}.jsonl"


@cache
def _file(folder):
    return os.open(_path(folder), os.O_WRONLY | os.O_CREAT | os.O_APPEND)


def now():
    """The true time, even in a node whose `time.time` has been set wrong.

    Where the machine's own clock will be set wrong or made to drift, `AUDIT_BOOTED_AT` gives the
    Unix time at which its raw clock, which cannot be adjusted, read zero.
    """
    if _BOOTED_AT:
        return float(_BOOTED_AT) + time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
    return time.clock_gettime(time.CLOCK_REALTIME)


def note(kind, **fields):
    """One write, so a killed process leaves whole lines. The time is read before it."""
    line = json.dumps({"kind": kind, "t": now(), **fields}) + "\n"
    os.write(_file(os.environ[FOLDER_VARIABLE]), line.encode())


def follow():
    """Each `next` gives the entries that this machine has noted since the one before."""
    with _path(os.environ[FOLDER_VARIABLE]).open("rb") as file:
        rest = file.read().rpartition(b"\n")[2]
        while True:
            *lines, rest = (rest + file.read()).split(b"\n")
            yield list(map(json.loads, lines))


def load(*folders):
    paths = [path for folder in folders for path in Path(folder).rglob("*.jsonl")]
    lines = [line for path in paths for line in path.read_text().splitlines()]
    return sorted(map(json.loads, lines), key=lambda entry: entry["t"])


def fresh(label):
    return f"{label}#{secrets.token_hex(5)}"


def label_of(value):
    return value.partition("#")[0]


def lineage(label):
    """The label, and those of the agents above it."""
    parts = label.split("/")
    return {"/".join(parts[: depth + 1]) for depth in range(len(parts))}


def failed(value):
    return "#!" in value


def padded(value, size):
    """The value and `size` characters that compress badly and that follow from it."""
    return f"{value} {size} {Random(value).randbytes(size // 2).hex()}" if size else value


def unpadded(text):
    """Damaged padding gives a value that nobody made."""
    value, _, rest = text.partition(" ")
    intact = not rest or padded(value, int(rest.partition(" ")[0])) == text
    return value if intact else f"{value}damaged"


def digest(messages):
    pairs = [(message["role"], message["content"]) for message in messages]
    return hashlib.sha256(json.dumps(pairs).encode()).hexdigest()[:16]
