"""A `stoker.File` stands for the same bytes for as long as its agent's calls need them."""

import asyncio
from random import Random

import pytest

import stoker
from stoker.protocol.files import UPLOAD_PART_BYTES
from tests.host.rig import crash_hosts, simulated, turn
from tests.host.test_checkpoints import prepare
from tests.host.test_directories import crash_sandboxes
from tests.host.test_files_by_reference import image, png, seeing_model, seen  # noqa: F401


def declare(app):
    model = app.model("model")

    @app.tool
    def picture() -> stoker.File:
        return stoker.File.save(png("a"), "image/png")

    @app.tool
    async def slowly(file: stoker.File | None, seconds: float = 5) -> stoker.File | None:
        await asyncio.sleep(seconds)
        return file

    @app.tool
    def size_of(file: stoker.File, after: stoker.File | None = None) -> int:
        return len(file.read())

    @app.stateful
    class Viewer:
        def __init__(self, file: stoker.File) -> None:
            self.size = len(file.read())

        def measure(self, after: stoker.File | None = None) -> int:
            return self.size

        def snapshot(self) -> None: ...

        def restore(self, saved: None) -> None: ...

    @app.stateful(directory=True)
    class Folder:
        def size(self) -> int:
            return (stoker.directory() / "file").stat().st_size

    @app.agent
    async def child(file: stoker.File) -> int:
        return await size_of(file, slowly(None))

    @app.agent
    async def asker(chat: stoker.Chat, after: stoker.File | None = None) -> str:
        await slowly(None)
        return await chat.ask("first")

    @app.agent
    async def borrower(viewer: Viewer) -> int:
        return await viewer.measure(slowly(None))

    @app.agent
    async def look(how: str) -> str | int:
        file = await (coming := picture())
        unrelated = slowly(None, 10_000)
        match how:
            case "chat":
                (chat := model.chat()).ask("first")
                answer = chat.ask(file)
            case "tool":
                answer = size_of(file, slowly(None))
            case "future":
                answer = size_of(coming, slowly(None))
            case "passed on":
                answer = size_of(slowly(file))
            case "init":
                answer = Viewer(coming).measure(slowly(None))
            case "lent chat" | "lent chat later":
                (chat := model.chat()).add(file)
                answer = asker(chat, slowly(None) if "later" in how else None)
            case "lent object":
                answer = borrower(Viewer(file))
            case "child":
                answer = child(file)
        await file.drop()
        assert unrelated.cancel()
        return await answer

    @app.agent
    async def user() -> None:
        viewer = None
        while True:
            verb, file = await stoker.receive(tuple[str, stoker.File])
            try:
                if verb == "fork":
                    stoker.emit(await (await Folder.fork(file.checkpoint)).size())
                elif verb == "view":
                    stoker.emit(await (viewer := viewer or Viewer(file)).measure())
                else:
                    stoker.emit(await file.drop())
            except stoker.CallFailed as failure:
                stoker.emit(failure.kind)


ANSWERS = dict.fromkeys(
    ["tool", "future", "passed on", "init", "child", "lent object"], len(png("a"))
)
ANSWERS |= dict.fromkeys(["lent chat", "lent chat later"], seen(image("a"), "first"))
ANSWERS["chat"] = seen("first", image("a"))


@pytest.mark.parametrize("how", ANSWERS)
@simulated()
async def test_a_drop_waits_for_the_earlier_calls_that_need_the_file_and_no_others(c, how):
    declare(c.app)
    await prepare(c)
    session = await c.user.open("look", {"how": how})
    await asyncio.sleep(2)
    await crash_hosts(c)
    async with asyncio.timeout(200):
        assert await session.result() == ANSWERS[how]
    assert not [each for each in await session.checkpoints() if "@" not in each.name]


def test_a_rehearsal_gives_init_its_file(rehearse):
    declare(app := stoker.App("files"))
    assert rehearse(app, "look", {"how": "init"}).result == ANSWERS["init"]


@simulated()
async def test_init_reads_its_file_again_for_a_restore(c):
    declare(c.app)
    await prepare(c)
    file = await (session := await c.user.open("user")).upload(b"12345")
    assert await turn(session, ["view", file]) == 5
    await crash_sandboxes(c)
    assert await turn(session, ["view", file]) == 5


@pytest.mark.parametrize("elsewhere", [False, True])
@simulated()
async def test_a_file_whose_name_has_other_bytes_is_not_found_and_drops_nothing(c, elsewhere):
    declare(c.app)
    await prepare(c)
    owner = await c.user.open("user")
    session = await c.user.open("user") if elsewhere else owner
    old, new = [await owner.upload(data, name="shot") for data in (b"old", b"newer")]
    assert await turn(session, ["fork", old]) == "NotFound"
    with pytest.raises(stoker.NotFound, match="replaced"):
        await session.keep("copy", old.checkpoint)
    assert await turn(owner, ["drop", old]) is None
    assert await turn(session, ["fork", new]) == 5
    await owner.upload(b"old", name="shot")
    assert await turn(session, ["fork", old]) == 3
    assert await turn(owner, ["drop", old]) is None
    assert await turn(session, ["fork", old]) == "NotFound"


@pytest.mark.parametrize("uploads_known", [0, 1])
@simulated()
async def test_an_upload_in_parts_is_known_by_its_digest(c, monkeypatch, uploads_known):
    monkeypatch.setattr("stoker.host.files.service.UPLOADS_MAX", uploads_known)
    declare(c.app)
    await prepare(c)
    data = Random(0).randbytes(UPLOAD_PART_BYTES + 5)
    file = await (session := await c.user.open("user")).upload(data, name="large")
    assert await turn(session, ["fork", file]) == len(data)
