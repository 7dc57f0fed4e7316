"""A coding assistant that restarts after each turn, with its chat and its workspace.

It emits all that it is given. Each turn ends with a **seal**, made of the random numbers that its
agents drew, and the next turn shows the seal that it began with. So a replay or a standby's copy
that went another way shows in the events.
"""

import asyncio
import os
from typing import Any

import stoker
from audit.steps import Attempt

SYSTEM = "Be brief."


def build(version, previous=()):
    app = stoker.App("talks", version=version, previous=previous)
    model = app.model("mock", retries=9)

    @app.stateful
    class Desk(stoker.Workspace):
        async def log(self, label: str, seconds: float) -> dict[str, Any]:
            value = Attempt(label, []).value
            output = await self.run(f"echo '{value}' >> lines; sleep {seconds}; cat lines")
            return {"wrote": value, "lines": output.text.split()}

    async def say(chat, owner, name, words):
        question = f"ask {name} {words} 0.02"
        stoker.emit({"chat": owner, "question": question, "reply": await chat.ask(question)})

    async def log(desk, owner, name, seconds=0.0):
        # It is awaited because a step that ends in a bug stores none of its events.
        await stoker.emit({"desk": owner, **await desk.log(name, seconds)})

    @app.agent
    async def developer(name: str, base: stoker.Checkpoint, steps: list[int]) -> str:
        desk, chat = await Desk.fork(base), model.chat(system=SYSTEM)
        for n, words in enumerate(steps):
            await say(chat, name, f"{name}/m{n}", words)
            if n % 3 == 0:
                await log(desk, name, f"{name}/w{n}", 2.0 * (words > 100))
        return stoker.uuid().hex

    async def stoppable(chat, name):
        call = chat.ask(question := f"ask {name}/long 3000 0.02")
        await stoker.receive(dict)
        if call.cancel():
            said = (await stoker.partial_reply(call)).content
            chat.add(question, stoker.Message(role="assistant", content=f"{said} [stopped]"))
            stoker.emit({"chat": "lead", "question": question, "stopped": said})
        else:
            stoker.emit({"chat": "lead", "question": question, "reply": await call})

    @app.agent
    async def assistant(
        label: str, chat: stoker.Chat | None = None, desk: Desk | None = None, seal: str = ""
    ) -> None:
        chat, desk = chat or model.chat(system=SYSTEM), desk or Desk()
        order = await stoker.receive(dict)
        name, seals = f"{label}/{order['turn']}", [stoker.uuid().hex]
        stoker.emit({"began": order["turn"], "version": version, "seal": seal, "own": seals[0]})
        await say(chat, "lead", f"{name}/plan", order["words"])
        await log(desk, "lead", f"{name}/w")
        if order["kind"] == "bug":
            raise ValueError(name)
        if order["kind"] == "stop":
            await stoppable(chat, name)
        base = await desk.checkpoint("main")
        team = [developer(f"{name}/d{n}", base, it) for n, it in enumerate(order["team"])]
        seals += await asyncio.gather(*team)
        await say(chat, "lead", f"{name}/answer", order["words"])
        stoker.emit({"ended": order["turn"], "version": version, "seal": " ".join(seals)})
        stoker.restart(label, chat, desk, " ".join(seals))

    return app


app = build("2", [build("1")]) if os.environ.get("AUDIT_VERSION") == "2" else build("1")
