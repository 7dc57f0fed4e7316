"""An app with a named prompt, a workspace and two versions. `AUDIT_WORD` rewords its prompts."""

import asyncio
import os
import shlex
from typing import Any

import stoker
from audit.record import FOLDER_VARIABLE
from audit.steps import Attempt

TURNS_A_LIFE = 5
PIPE = f"{os.environ.get(FOLDER_VARIABLE, '')}/ticks.pipe"
"""A confined program can write to nothing else that the audit could read."""


def build(version, previous=()):
    app, word = stoker.App("clerks", version=version, previous=previous), os.getenv("AUDIT_WORD")
    model = app.model("mock", retries=9)
    system = app.prompt("system", f"{word} is the word. " * 40)
    question = app.prompt("question", f"{word} {{label}} 0.1")

    @app.tool
    async def work(label: str) -> str:
        attempt = Attempt(label, [])
        await attempt.wait(0.1)
        return attempt.end()

    @app.stateful
    class Desk(stoker.Workspace):
        confinement = stoker.Confinement(readable=[PIPE])

        async def log(self, label: str) -> dict[str, Any]:
            """Adds a value to a file and to a variable. A new shell starts a program that ticks."""
            value, step = Attempt(label, []).value, stoker.step()
            tick = f"echo {shlex.quote(step.session)} {step.fence} $EPOCHREALTIME > {PIPE}"
            command = (
                f'[ "$seen" ] || (while {tick}; do sleep 0.2; done &); seen="$seen {value}"; '
                f"echo '{value}' >> lines; head -c 20000 /dev/urandom > noise; sleep 0.2; "
                "echo $seen; cat lines"
            )
            first = await self.shell(command)  # It is not run in place of a shell that was lost.
            output = await self.shell(command, None, True) if first.exit_code == 125 else first
            return {"value": value, "text": output.text, "restarted": first.restarted}

    @app.agent
    async def clerk(label: str, heard: int = 0) -> None:
        chat, desk = model.chat(system=system), Desk()
        for turn in range(heard + 1, heard + TURNS_A_LIFE + 1):
            message, name = await stoker.receive(str), f"{label}/{turn}"
            if version == "2":
                await work(f"{name}/tool")
            calls = chat.ask(question.format(label=name)), desk.log(f"{name}/shell")
            reply, shell = await asyncio.gather(*calls)
            if version == "1":
                await work(f"{name}/tool")
            stoker.emit({"message": message, "version": version, "reply": reply, "shell": shell})
        stoker.restart(label, turn)

    return app


app = build("2", [build("1")]) if os.environ.get("AUDIT_VERSION") == "2" else build("1")
