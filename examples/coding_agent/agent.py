"""A coding agent whose workspace is a real folder: it applies a model's patches and runs pytest."""

import asyncio
import io
import os
import re
import sys
import tarfile
import tempfile
from dataclasses import dataclass
from pathlib import Path

import stoker

app = stoker.App("coding-agent")
coder = app.model("coder")

SYSTEM = (
    "You fix Python projects until their tests pass. Reply with one unified diff against the "
    "current files, with a/ and b/ path prefixes, in a ```diff block."
)
LOG_CHARS_MAX = 8000
DIFF_BLOCK = re.compile(r"^```diff\n(.*?)^```", re.DOTALL | re.MULTILINE)


@dataclass
class Report:
    passed: bool
    log: str


@dataclass
class Outcome:
    passed: bool
    patches: list[str]
    """Those that applied, in order."""
    log: str


@app.stateful(timeout=600)
class Workspace:
    """The folder is archived with each result, and unpacked again if its sandbox is lost."""

    def __init__(self) -> None:
        self._temporary = tempfile.TemporaryDirectory(prefix="workspace-")
        self._root = Path(self._temporary.name).resolve()

    async def write(self, files: dict[str, str]) -> None:
        await asyncio.to_thread(self._write, files)

    async def apply(self, patch: str) -> Report:
        """All of the patch, or none of it. Git refuses paths outside the folder."""
        return await self._run("git", "apply", "--recount", "-", stdin=patch)

    async def test(self) -> Report:
        return await self._run(sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider")

    async def snapshot(self) -> bytes:
        return await asyncio.to_thread(self._archive)

    async def restore(self, saved: bytes) -> None:
        await asyncio.to_thread(self._unpack, saved)

    def _write(self, files: dict[str, str]) -> None:
        for name, text in files.items():
            path = (self._root / name).resolve()
            if not path.is_relative_to(self._root):
                raise ValueError(f"{name!r} is outside the workspace")
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text, encoding="utf-8")

    def _archive(self) -> bytes:
        saved = io.BytesIO()
        with tarfile.open(fileobj=saved, mode="w:gz") as archive:
            archive.add(self._root, arcname=".")
        return saved.getvalue()

    def _unpack(self, saved: bytes) -> None:
        with tarfile.open(fileobj=io.BytesIO(saved)) as archive:
            # It is our own archive. A filter would change modes, and refuse a venv's links.
            archive.extraction_filter = lambda member, _: member
            archive.extractall(self._root)

    async def _run(self, *command: str, stdin: str = "") -> Report:
        """The code under test is a model's, so it gets none of the node's environment."""
        process = await asyncio.create_subprocess_exec(
            *command,
            cwd=self._root,
            env={
                "PATH": os.environ["PATH"],
                "PYTHONDONTWRITEBYTECODE": "1",
                "GIT_CEILING_DIRECTORIES": str(self._root.parent),
            },
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        output, _ = await process.communicate(stdin.encode())
        return Report(process.returncode == 0, output.decode(errors="replace")[-LOG_CHARS_MAX:])


@app.agent
async def fix(task: str, files: dict[str, str], rounds: int = 8) -> Outcome:
    box, chat = Workspace(), coder.chat(system=SYSTEM)
    chat.add(task, [f"{name}:\n{text}" for name, text in files.items()])
    await box.write(files)
    patches, report = [], await box.test()
    for _ in range(rounds):
        if report.passed:
            break
        reply = await chat.ask(report.log)
        patch = found[1] if (found := DIFF_BLOCK.search(reply)) else reply
        report = await box.apply(patch)
        if report.passed:
            patches.append(patch)
            report = await box.test()
        stoker.emit(report)
    return Outcome(report.passed, patches, report.log)
