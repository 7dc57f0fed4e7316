"""Small agents that each lean on one claim of the docs."""

import asyncio
import contextlib
import ctypes
import hashlib
import os
import re
import signal
import sys
import threading
import time
import zlib
from pathlib import Path
from random import Random
from typing import Any

import stoker
from audit.record import FOLDER_VARIABLE, fresh, note, padded
from audit.steps import Attempt

app = stoker.App("probes")
model = app.model("mock")


@app.tool
async def work(label: str, seconds: float = 0, size: int = 0, fail: bool = False) -> str:
    attempt = Attempt(label, [])
    await attempt.wait(seconds)
    return attempt.end(size, fail)


@app.tool
async def toil(seconds: float, size: int) -> str:
    """Like `work`, under another name and off the record."""
    await asyncio.sleep(seconds)
    return padded("toil", size)


def planned_files(number):
    """What a turn does to some names: writes bytes, links to text, or with None removes it."""
    rng = Random(number)
    contents = [None, "nowhere", *(rng.randbytes(size) for size in (10, 3000, 50_000, 1_200_000))]
    return {f"{rng.randrange(3)}/{rng.randrange(4)}": rng.choice(contents) for _ in range(3)}


def _files_in(top):
    found = {}
    for path in top.glob("*/*"):
        if path.parent.name == "deep":  # It holds folders, which `_stamps_in` covers.
            continue
        content = os.readlink(path) if path.is_symlink() else zlib.crc32(path.read_bytes())
        found[str(path.relative_to(top))] = content
    return found


@app.stateful(directory=True)
class Files:
    def edit(self, number: int, fails: bool) -> list[Any]:
        found = _files_in(top := stoker.directory())
        for name, content in planned_files(number).items():
            (path := top / name).parent.mkdir(exist_ok=True)
            path.unlink(missing_ok=True)
            time.sleep(0.1)
            if content:
                (path.write_bytes if isinstance(content, bytes) else path.symlink_to)(content)
        assert not fails
        return [found, stoker.step().instance, str(top)]


@app.stateful(directory=True)
class WarmFiles(Files):
    def snapshot(self) -> None: ...

    def restore(self, saved: None) -> None: ...


@app.agent
async def editor(warm: bool) -> None:
    files = WarmFiles() if warm else Files()
    while True:
        try:
            stoker.emit(await files.edit(*await stoker.receive(tuple[int, bool])))
        except stoker.CallFailed as error:
            stoker.emit([None if error.kind == "AssertionError" else str(error)])


def _stamps_in(top):
    """A digest of every path's name, kind, mode, time and bytes."""
    digest = hashlib.sha256()
    for path in [top, *sorted(top.rglob("*"))]:
        found, name = path.lstat(), bytes(path.relative_to(top))
        digest.update(b"%b %d %d " % (name, found.st_mode, found.st_mtime_ns))
        if path.is_symlink():
            digest.update(os.readlink(bytes(path)))
        elif path.is_file():
            digest.update(b"%d %b" % (found.st_nlink, path.read_bytes()))
    return digest.hexdigest()


@app.stateful(directory=True)
class Heirloom(WarmFiles):
    def look(self) -> dict[str, Any]:
        top = stoker.directory()
        return {"files": _files_in(top), "stamps": _stamps_in(top), "path": str(top)}

    def check_out(self, number: int) -> None:
        """Adds or changes enough small files that a sandbox clones and watches the directory."""
        rng, top = Random(number), stoker.directory() / "deep"
        for each in range(700) if not top.exists() else rng.sample(range(700), 20):
            (path := top / f"{each % 9}" / f"{each % 40}" / f"{each}").parent.mkdir(
                0o750, True, True
            )
            path.unlink(missing_ok=True)
            path.write_bytes(rng.randbytes(rng.choice([0, 100, 100, 5000])))
            path.chmod(rng.choice([0o644, 0o755, 0o400]))
        (top / "0" / "twin").unlink(missing_ok=True)
        (top / "0" / "twin").hardlink_to(path)

    def export(self, number: int) -> stoker.File:
        return stoker.File.save(Random(number).randbytes(100_000))


@app.tool
def crc_of(file: stoker.File) -> int:
    return zlib.crc32(file.read())


@app.agent
async def heir(source: tuple[str, str] | None, edits: list[int], ends: bool) -> None:
    """It keeps its files as `first` after one edit, and as `main` after all. A fork of `first` is
    spoiled and rewound to `main`. It tells what it found at each of those points."""
    try:
        files = await Heirloom.kept("main", first=source and stoker.Checkpoint(*source))
    except stoker.CallFailed as error:
        stoker.emit(error.kind)
        return
    seen = {"source": await files.look()}
    for name, number in zip(["first", "main"], edits, strict=False):
        await files.check_out(number)
        await files.edit(number, False)
        seen[name] = await files.look()
        if name == "first":
            first = await files.checkpoint(name)
    if edits:
        seen["forked"] = await (fork := await Heirloom.fork(first)).look()
        await fork.check_out(edits[0] + 1)
        exported = await fork.export(edits[0])
        await fork.rewind(stoker.Checkpoint(first.session, "main"))
        seen["rewound"] = await fork.look()
        seen["file"] = {"name": exported.name, "crc": await crc_of(exported)}
    stoker.emit(seen)
    if not ends:
        await stoker.receive()


@app.tool
async def crash(label: str) -> str:
    Attempt(label, [])
    os.kill(os.getpid(), signal.SIGSEGV)
    return ""


@app.tool
async def misbehave(label: str, how: str) -> str:
    Attempt(label, [])
    if how == "sleep":
        time.sleep(3600)  # noqa: ASYNC251
    if how == "spin":
        re.match("(a*)*b", "a" * 99)
    while how == "deaf":
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.sleep(3600)
    (sys.exit if how == "exit" else os._exit)(3)


@app.tool(shared=True)
async def shared(label: str, how: str) -> str:
    return await misbehave.function(label, how)


@app.tool
def delegate(label: str) -> str:
    attempt = Attempt(label, [])
    attempt.delegate(60)
    return attempt.end()


@app.stateful
class Store:
    def __init__(self) -> None:
        self.lines: list[str] = []
        self.bulk = ""

    async def write(self, label: str, seconds: float = 0, size: int = 0) -> list[str]:
        attempt = Attempt(label, [self.bulk] if self.bulk else [])
        self.lines.append(attempt.value)
        self.bulk = padded(fresh(label), size)
        await attempt.wait(seconds)
        return self.lines


async def _outcome(future):
    try:
        value = await future
    except stoker.CallFailed as error:
        return error.kind
    return value if len(value) < 1000 else len(value)


@app.agent
async def call(tool: str, options: dict[str, Any], args: dict[str, Any]) -> Any:
    tools = {"work": work, "crash": crash, "misbehave": misbehave, "delegate": delegate}
    return await _outcome((tools | {"shared": shared})[tool].options(**options)(**args))


@app.agent
async def ask(text: str, options: dict[str, Any]) -> Any:
    return await _outcome(model.ask(text, **options))


@app.agent
async def long_steps(label: str, seconds: float) -> Any:
    calls = [
        work(f"{label}/tool", seconds),
        Store().write(f"{label}/method", seconds),
        model.ask(f"ask {label}/model {seconds} none 0"),
    ]
    return await asyncio.gather(*calls)


@app.agent
async def echo(first: Any = None) -> Any:
    while (message := await stoker.receive()) != "bye":
        stoker.emit(message)
    return first


@app.agent
async def keeper(label: str, size: int = 0) -> Any:
    """For each message, a tool, a chat and an object that must remember all before it."""
    store, chat, number = Store(), model.chat(), 0
    while (message := await stoker.receive(str)) != "bye":
        number += 1
        stoker.emit(
            {
                "message": message,
                "tool": work(f"{label}/{number}/tool", 0.1),
                "lines": store.write(f"{label}/{number}/method", 0.1, size),
                "reply": await chat.ask(f"ask {label}/{number}/model 0.1 none 0"),
            }
        )
    return number


async def _job(label, do, seconds=0, size=0, width=1, times=1):
    for _ in range(times):
        if do == "nap":
            await asyncio.gather(asyncio.sleep(seconds), toil(0, 0))
        elif do == "ask":
            await model.ask(f"ask {label} {seconds} none 0")
        elif do == "work":
            await work(label, seconds)
        else:
            await asyncio.gather(*(toil(seconds, size) for _ in range(width)))


@app.agent
async def jobber(label: str) -> None:
    """Does the job that each message describes, and says so."""
    while True:
        await _job(label, **await stoker.receive())
        stoker.emit("done")


@app.agent
async def sleeper(label: str, seconds: float) -> Any:
    await asyncio.sleep(seconds)
    return await work(label)


@app.agent
async def metronome(label: str) -> None:
    """Each beat's time is a committed value, so every host that runs it must note the same."""
    for beat in range(10_000):
        await asyncio.sleep(0.7)
        note("made", value=f"{label} {beat} {stoker.now()}", fail=False)
        stoker.emit([beat, stoker.now()])


@app.agent
async def waiter(how: str) -> None:
    """Waits for a message, and for something else that takes a year."""
    others = {
        "timeout": asyncio.sleep,
        "child": lambda s: sleeper("", s),
        "tool": lambda s: toil(s, 0),
    }
    await asyncio.gather(stoker.receive(), others[how](365 * 86_400))


@app.agent
async def nest(depth: int) -> int:
    return 1 + await nest(depth - 1) if depth > 1 else 1


@app.agent
async def fan(label: str, count: int) -> int:
    return len(set(await asyncio.gather(*(work(f"{label}/{n}") for n in range(count)))))


@app.agent
async def hoard(label: str, size: int) -> Any:
    """Keeps results until the session is full."""
    count = 0
    while isinstance(outcome := await _outcome(work(label, size=size)), int):
        count += 1
    return [outcome, count]


@app.agent
async def bulky(seed: str, size: int) -> str:
    return padded(seed, size)


@app.agent
async def squander(how: str, load: str = "") -> None:
    """Stores a megabyte after another, for ever."""
    store, size = Store(), 1 << 20
    while True:
        seed = stoker.uuid().hex
        if how == "events":
            await stoker.emit(padded(seed, size))
        elif how == "children":
            await bulky(seed, size)
        elif how == "snapshots":
            await store.write(seed, 0, size)
        elif how == "restarts":
            stoker.restart(how, padded(seed, size))
        else:
            await asyncio.gather(*(stoker.emit(padded(f"{seed}{n}", 500)) for n in range(2000)))


@app.agent
async def fickle(label: str) -> Any:
    """Strays from its journal while a file is there."""
    strays = (Path(os.environ[FOLDER_VARIABLE]) / f"{label}.stray").exists()
    stoker.emit(await work(f"{label}/{strays}"))
    return await stoker.receive()


@app.agent
async def blocker(label: str) -> str:
    while (Path(os.environ[FOLDER_VARIABLE]) / f"{label}.stray").exists():
        time.sleep(0.01)  # noqa: ASYNC251
    note("made", value=fresh(label), fail=False)
    return "free"


@app.agent
async def life(label: str) -> Any:
    """Says which session of its id it is, and what it heard."""
    await work(label)
    heard = []
    while (message := await stoker.receive(str)) != "bye":
        heard.append(message)
    return [label, heard]


MISDEEDS = {
    "crashes": lambda: ctypes.string_at(0),
    "exits": lambda: os._exit(0),
    "raises SystemExit": sys.exit,
    "makes a long call into C": lambda: sum(range(10**12)),
    "loops": lambda: all(True for _ in iter(int, 1)),
    "thinks for a second": lambda: sum(range(40_000_000)),
    "leaves a thread that crashes": lambda: threading.Timer(0.3, ctypes.string_at, [0]).start(),
    "sleeps": lambda: time.sleep(3600),
    "stops its process": lambda: os.kill(os.getpid(), signal.SIGSTOP),
    "overflows the C stack": lambda: (sys.setrecursionlimit(10**8), _descend(0)),
}


def _descend(depth):
    return sum(map(_descend, [depth + 1]))


@app.agent
async def moody() -> None:
    """Harmless, until a message names a misdeed."""
    while True:
        job = await stoker.receive()
        for _ in range(job.get("times", 1)):
            await toil(job.get("seconds", 0), 0)
        MISDEEDS.get(job.get("how"), int)()
        stoker.emit("done")


@app.agent
async def ponderer(label: str, seconds: float, steps: int) -> list[str]:
    """Computes for about that long before each step."""
    values = []
    for step in range(steps):
        sum(n * n for n in range(int(seconds * 15_000_000)))
        values.append(await work(f"{label}/{step}", 0.1))
        stoker.emit(values[-1])
    return values


def large_text(seed, size):
    """About `size` bytes of JSON, with escapes and wide characters for any cut to fall in."""
    dice = Random(seed)
    return "".join(
        dice.randbytes(dice.randrange(20)).hex() + dice.choice('"\\\n\0é語😀')
        for _ in range(size // 24)
    )


def fingerprint(text):
    return hashlib.sha256(text.encode()).hexdigest()[:16]


@app.tool
async def mirror(text: str) -> str:
    return text


@app.stateful
class Shelf:
    def __init__(self) -> None:
        self.text = ""

    async def put(self, text: str) -> None:
        self.text = text

    async def look(self) -> str:
        return fingerprint(self.text)


@app.agent
async def courier() -> list[str]:
    """Passes a message through a tool, an object and an event."""
    shelf, text = Shelf(), await stoker.receive(str)
    copy = await mirror(text)
    await shelf.put(copy)
    fingerprints = [fingerprint(text), fingerprint(copy), await shelf.look()]
    stoker.emit({"fingerprints": fingerprints, "text": copy})
    await stoker.receive(str)
    return [fingerprint(copy), await shelf.look()]


if os.environ.get("AUDIT_VERSION") == "2":
    app = stoker.App("probes", version="2", previous=[app])

    @app.agent(name="echo")
    async def loud_echo() -> None:
        while (message := await stoker.receive(str)) != "bye":
            stoker.emit(message.upper())
