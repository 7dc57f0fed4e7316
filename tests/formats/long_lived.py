"""The app whose long-lived sessions are on the recorded disks. Its calls must never change."""

import asyncio

import stoker


def make_app(version, previous=()):
    app = stoker.App("long-lived", version=version, previous=[*previous])
    model = app.model("model", temperature=0)

    @app.tool
    async def shoot(text: str) -> stoker.File:
        return stoker.File.save(text * 100, "text/plain")

    @app.tool
    async def open_file(file: stoker.File) -> str:
        return file.read().decode()[:8]

    @app.stateful(directory=True, on_failure="keep", keep_warm=5)
    class Desk:
        writes: int = 0

        async def write(self, name: str, seconds: float = 0) -> None:
            (stoker.directory() / name).write_text(name * 100)
            self.writes += 1
            await asyncio.sleep(seconds)

        async def write_later(self, name: str) -> None:
            write = (stoker.directory() / name).write_text
            asyncio.get_running_loop().call_later(3, write, name * 100)

        def snapshot(self) -> int:
            return self.writes

        def restore(self, saved: int) -> None:
            self.writes = saved

        async def look(self) -> list[str]:
            paths = sorted(stoker.directory().iterdir())
            return [path.name for path in paths if path.read_text() == path.name * 100]

    @app.agent
    async def template() -> stoker.Checkpoint:
        desk = Desk()
        await desk.write("base")
        return await desk.checkpoint("latest")

    @app.agent
    async def reply(chat: stoker.Chat, text: str) -> str:
        return await chat.ask(text)

    @app.agent
    async def assistant(
        base: stoker.Checkpoint,
        chat: stoker.Chat | None = None,
        desk: Desk | None = None,
        shot: stoker.File | None = None,
    ) -> None:
        """Restarts after each turn, and carries a chat, a directory and a file."""
        text = await stoker.receive(str)
        chat = chat or model.chat("system")
        desk = desk or await Desk.kept("main", first=base)
        shot = shot or await shoot(text)
        match text:
            case "bug":
                raise KeyError(text)
            case "ask":
                await desk.write_later("late")  # Only the save at its release has this.
                text = await stoker.ask_user("Which?")
            case "rewind":
                mark = await desk.checkpoint()
                await asyncio.gather(desk.write("undone", 200), desk.rewind(mark))
            case "cancel":
                writing = desk.write("cancelled", 100)
                await asyncio.sleep(2)
                writing.cancel()
        await desk.write(text)
        await reply(chat, text)
        stoker.emit([version, await chat.ask(text), await desk.look(), await open_file(shot)])
        stoker.restart(base, chat, desk, shot)

    return app


first = make_app("1")
second = make_app("2", [first])
