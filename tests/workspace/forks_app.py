"""An agent that checkpoints, forks and rewinds a workspace as its client says."""

import asyncio

import stoker

app = stoker.App("forks")
DIGEST = (
    "(find . -mindepth 1 -name __pycache__ -prune -o -printf '%p %y %m %n %T@ %l\\n' | sort;"
    "find . -name __pycache__ -prune -o -type f -print0 | sort -z | xargs -0 sha256sum) | sha256sum"
)


@app.stateful
class Repo(stoker.Workspace):
    confinement = stoker.Confinement(bubblewrap=False)

    async def digest(self) -> str:
        return (await self.run(DIGEST)).text


@app.agent
async def developer(base: stoker.Checkpoint) -> str:
    digest = await (copy := await Repo.fork(base)).digest()
    await copy.run("echo mine > src/one")
    return digest


@app.agent
async def lead(base: stoker.Checkpoint | None = None) -> None:
    repo = Repo()
    while True:
        match await stoker.receive(list[str]):
            case ["shell" | "run" as method, command]:
                stoker.emit((await getattr(repo, method)(command)).text)
            case ["checkpoint", _]:
                base = await repo.checkpoint()
                stoker.emit(repo.digest())
            case ["forks", count]:
                stoker.emit(await asyncio.gather(*(developer(base) for _ in range(int(count)))))
            case ["rewind", _] if base:
                await repo.rewind(base)
                stoker.emit(repo.digest())
            case ["drop", _] if base:
                forking = Repo.fork(base)
                await base.drop()
                late = await asyncio.gather(Repo.fork(base), return_exceptions=True)
                stoker.emit([await (await forking).digest(), getattr(late[0], "kind", "")])
            case _:
                stoker.emit(None)
                stoker.restart(base)


@app.agent
async def in_turns(carries: bool, repo: Repo | None = None) -> None:
    command = await stoker.receive(str)
    repo = repo or await Repo.kept("main")
    running = repo.shell(command)
    if await stoker.receive(str) == "stop":
        running.cancel()
    await asyncio.wait([running])
    stoker.emit((await repo.run("ls")).text if running.cancelled() else "")
    await stoker.receive(str)
    stoker.restart(carries, repo if carries else None)


@app.stateful(directory=True)
class Own:
    def checkpoint(self) -> str:
        return "its checkpoint"

    def rewind(self) -> str:
        return "its rewind"

    def fork(self) -> str:
        return "its fork"


@app.agent
async def with_its_own() -> list[str]:
    own = Own()
    return await asyncio.gather(own.checkpoint(), own.rewind(), own.fork())  # type: ignore
