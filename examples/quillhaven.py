"""A small coding assistant: a planner fans out to developers, who patch until the tests pass.

    stoker dev examples/quillhaven.py
    stoker start assistant request="Add a dark mode" --follow

The tools here only pretend. examples/coding_agent has a workspace that runs real tests.
"""

import asyncio
from dataclasses import dataclass

import stoker

TASKS_MAX = 12
ATTEMPTS_MAX = 5

app = stoker.App("quillhaven")
coder = app.model("coder")


@dataclass
class Report:
    passed: bool
    log: str


@app.tool(timeout=10, retries=2)
async def docs(query: str) -> str:
    """Search the project's documentation."""
    await asyncio.sleep(0.1)
    return f"The style guide asks for a test with each change to: {query[:60]}"


@app.stateful(timeout=600)
class Workspace:
    """Its attributes are saved with each result, so it survives the loss of its sandbox."""

    def __init__(self) -> None:
        self.patches: list[str] = []

    async def test(self, patch: str) -> Report:
        self.patches.append(patch)
        await asyncio.sleep(0.5)
        passed = len(self.patches) > 1
        return Report(passed, "12 passed" if passed else "1 failed, 11 passed")


@app.agent
async def developer(task: str) -> str:
    box, chat = Workspace(), coder.chat(system="Reply with a patch.")
    patch = chat.ask(task, docs(task))  # A future as an argument is a dependency.
    for _ in range(ATTEMPTS_MAX):
        report = await box.test(patch)
        if report.passed:
            return await patch
        patch = chat.ask(report.log)  # Only the new message is stored and sent on.
    patch.cancel()
    return f"Gave up on: {task}"


@app.agent
async def assistant(request: str) -> None:
    chat = coder.chat(system="Plan the work as a list of tasks.")
    while True:
        tasks = await chat.ask(request, returns=list[str])
        stoker.emit(await chat.ask("Summarise:", [developer(t) for t in tasks[:TASKS_MAX]]))
        request = await stoker.receive(str)  # Waiting for a person holds no slot.
