"""An app that runs its user's lines in a workspace's shell."""

import asyncio

import stoker
from audit.steps import Attempt

app = stoker.App("terminals")


@app.stateful
class Box(stoker.Workspace):
    confinement = stoker.Confinement(processes=40)

    async def mark(self, label: str) -> None:
        """The record then shows where it is held."""
        Attempt(label, [])


@app.agent
async def terminal(label: str) -> None:
    """A message lists commands, each with its `allow_new_shell`. All are called at once."""
    box = Box()
    await box.write("build/made", "")
    await box.write("source", "")
    while True:
        lines = await stoker.receive(list[tuple[str, bool]])
        await box.mark(label)
        calls = [box.shell(command, allow_new_shell=allow) for command, allow in lines]
        outputs = await asyncio.gather(*calls)
        stoker.emit({"outputs": outputs, "files": (await box.run("ls")).text.split()})


@app.agent
async def cautious() -> None:
    """Asks whether it may run each line, and runs none."""
    while True:
        line = await stoker.receive(str)
        stoker.emit([line, await stoker.ask_user(line, returns=bool)])
