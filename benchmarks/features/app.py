"""The agents that `times.py` drives. Most take orders as messages, and answer with events."""

import asyncio
import hashlib
import os
from random import Random
from typing import Any

import stoker

app = stoker.App("features")
model = app.model("chat")


@app.stateful
class Project(stoker.Workspace):
    async def take(self, source: str) -> None:
        os.rename(source, stoker.directory() / "tree")

    async def do(self, command: str) -> str:
        output = await self.run(command)
        assert not (output.exit_code or output.stopped), output
        return output.text


@app.agent
async def worker(first: stoker.Checkpoint | None = None, project: Project | None = None) -> None:
    """Its files are under the name `main`."""
    project = project or await Project.kept("main", first=first)
    while True:
        verb, *given = await stoker.receive(list[Any])
        match verb:
            case "fork":
                copy = await Project.fork(stoker.Checkpoint(stoker.info().session, given[0]))
                stoker.emit(await copy.do(given[1]))
            case "rewind":
                stoker.emit(project.rewind(stoker.Checkpoint(stoker.info().session, given[0])))
            case "put":
                stoker.emit(project.put_file(given[0], stoker.File(**given[1])))
            case "carry":
                stoker.emit(None)
                stoker.restart(None, project)
            case "find again":
                stoker.emit(None)
                stoker.restart()
            case _:
                stoker.emit(getattr(project, verb)(*given))


@app.tool
def save(count: int, size: int, media_type: str) -> list[stoker.File]:
    made = (Random().randbytes(size // 2).hex() for _ in range(count))
    return [stoker.File.save(each, media_type) for each in made]


@app.tool
def digests(files: list[stoker.File]) -> list[str]:
    return [hashlib.sha256(each.read()).hexdigest() for each in files]


@app.agent
async def collector(chat: stoker.Chat | None = None) -> None:
    chat = chat or model.chat()
    files: list[stoker.File] = []
    while True:
        match await stoker.receive(list[Any]):
            case ["save", *given]:
                stoker.emit(len(files := await save(*given)))
            case ["read"]:
                stoker.emit(await digests(files) == [each.sha256 for each in files])
            case ["show"]:
                stoker.emit(await chat.ask(*files))
                stoker.restart(chat)
            case ["ask"]:
                stoker.emit(await chat.ask("go"))
                stoker.restart(chat)
            case ["drop"]:
                await asyncio.gather(*(each.drop() for each in files))
                stoker.emit(None)


@app.agent
async def talker(chat: stoker.Chat | None = None) -> None:
    """A message is a list of texts to add to the chat."""
    chat = chat or model.chat()
    for text in await stoker.receive(list[str]):
        chat.add(text)
    stoker.emit(await chat.ask("go"))
    stoker.restart(chat)


@app.agent
async def speaker(order: str) -> int:
    return len(await model.ask(order))


@app.agent
async def choir(order: str, count: int) -> int:
    return sum(await asyncio.gather(*(speaker(order) for _ in range(count))))


@app.tool
def where() -> str:
    return stoker.step().instance


@app.agent
async def locate(count: int) -> list[str]:
    return sorted(set(await asyncio.gather(*(where() for _ in range(count)))))


@app.agent
async def idle() -> None:
    await stoker.receive(str)
