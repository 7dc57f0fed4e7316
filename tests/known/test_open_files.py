"""Open bugs of `stoker.File`."""

import pytest

import stoker
from tests.host.rig import crash_hosts, simulated
from tests.host.test_directories import crash_sandboxes
from tests.host.test_files_by_reference import begin, image, png, seeing_model, seen  # noqa: F401


async def run(c, how):
    await begin(c)
    model = c.app.model("model")

    @c.app.tool
    def picture() -> stoker.File:
        return stoker.File.save(png("a"), "image/png")

    @c.app.stateful
    class Viewer:
        def __init__(self, file: stoker.File) -> None:
            self.size = len(file.read())

        def measure(self) -> int:
            return self.size

    @c.app.agent
    async def look(how: str) -> str | int:
        file = await picture()
        if how == "init":
            return await Viewer(file).measure()
        chat = model.chat()
        chat.ask("first")
        answer = chat.ask(file)
        file.drop()
        return await answer

    await crash_hosts(c)
    await crash_sandboxes(c)
    return await (await c.user.open("look", {"how": how})).result()


@pytest.mark.xfail(strict=True, raises=stoker.StokerError, reason="a drop waits for no call")
@simulated()
async def test_a_drop_waits_for_its_agents_earlier_calls(c):
    assert await run(c, "drop") == seen("first", image("a"))


@pytest.mark.xfail(strict=True, raises=stoker.StokerError, reason="only a method's are fetched")
@simulated()
async def test_init_reads_a_file_among_its_arguments(c):
    assert await run(c, "init") == len(png("a"))
