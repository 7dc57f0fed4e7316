"""Objects that run shell scripts in their directories, and an agent that calls one."""

import asyncio
import gzip
import subprocess
import weakref
from contextlib import suppress
from typing import Any

import stoker

app = stoker.App("boxes")
FILES = stoker.Directory(exclude=["cache"], max_bytes=1_000_000)


def _sh(script, cwd):
    return subprocess.check_output(["sh", "-ec", script], cwd=cwd, text=True).strip()


@app.stateful(directory=FILES)
class Plain:
    def __init__(self) -> None:
        self.sh("echo made >> log")

    def sh(self, script: str) -> str:
        if script == "leave a file open":
            (cycle := [(stoker.directory() / "open").open("w")]).append(cycle)
            with gzip.open(stoker.directory() / "closed", "wt") as closed:
                cycle.append(closed)
            return str(cycle[0].write("text"))
        return _sh(script, stoker.directory())


@app.stateful(directory=FILES)
class Undoes(Plain):
    restores = 0

    def count(self) -> int:
        return self.restores

    def snapshot(self) -> int:
        return self.restores

    def restore(self, saved: int) -> None:
        self.restores = saved + 1


@app.stateful(directory=FILES, on_failure="keep")
class Keeps(Undoes):
    pass


@app.stateful(directory=FILES)
class Tidies(Undoes):
    """What its finalizer deletes must not be saved as deleted."""

    def __init__(self) -> None:
        super().__init__()
        weakref.finalize(self, (stoker.directory() / "log").unlink, missing_ok=True)


@app.stateful
class KeepsAsync(Undoes):
    stateful_options = {"directory": FILES, "on_failure": "keep"}  # noqa: RUF012

    def __init__(self) -> None:
        _sh("echo made >> log", stoker.directory())

    async def sh(self, script: str) -> str:
        return await asyncio.to_thread(_sh, script, stoker.directory())

    async def count(self) -> int:
        return self.restores


@app.stateful
class NoFiles(Undoes):
    def __init__(self) -> None:
        pass

    def sh(self, script: str) -> str:
        return _sh(script, "/")


@app.agent
async def driver(kind: str) -> None:
    box = globals()[kind]()
    while script := await stoker.receive(str):
        limit_s = 1 if "# timeout" in script else None
        call: Any = box.count() if script == "count" else box.sh.options(timeout=limit_s)(script)
        if "# stop" in script:
            await stoker.receive(str)
            call.cancel()
        try:
            stoker.emit(await call)
        except (stoker.CallFailed, asyncio.CancelledError) as error:
            stoker.emit(getattr(error, "kind", "Cancelled"))


@app.stateful(retries=1)
class Project(stoker.Workspace):
    async def preview(self) -> None:
        await self.shell("export KEPT=yes; sleep 600 & (setsid sleep 600 &); touch up")
        raise RuntimeError("the server did not answer")


@app.agent
async def previewer(is_first: bool) -> stoker.Output:
    project = Project()
    if not is_first:
        await project.shell("sleep 700 &")
    with suppress(stoker.CallFailed):
        await project.preview()
    await project.shell("true")  # It takes what bash says about its jobs.
    return await project.shell("echo $KEPT; cat /proc/*/cmdline | grep -zx '[67]00' | tr -d '\\0'")
