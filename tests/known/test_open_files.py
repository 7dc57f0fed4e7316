"""Open bugs of `stoker.File`."""

import pytest

import stoker
from tests.host.rig import crash_hosts, simulated, turn
from tests.host.test_directories import crash_sandboxes
from tests.host.test_files_by_reference import begin, image, png, seeing_model, seen  # noqa: F401


async def run(c, how):
    await begin(c)
    model = c.app.model("model")

    @c.app.tool
    def pictures() -> list[stoker.File]:
        return [stoker.File.save(png("a"), "image/png")]

    @c.app.agent
    async def look(how: str) -> str:
        if how == "list":
            return await model.ask(pictures())
        (file,) = await pictures()
        if how == "message":
            return await model.ask(stoker.Message(role="user", content=file))
        chat = model.chat()
        chat.ask("first")
        answer = chat.ask(file)
        file.drop()
        return await answer

    await crash_hosts(c)
    await crash_sandboxes(c)
    return await (await c.user.open("look", {"how": how})).result()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it holds only the name")
@simulated()
async def test_a_file_keeps_its_bytes_when_its_name_is_uploaded_again(c):
    do = await begin(c)
    file = await c.session.upload(png("a"), path="x.png", name="screen", media_type="image/png")
    await c.session.send(["take", "it"])
    await turn(c.session, file)
    await c.session.upload(png("b"), path="x.png", name="screen", media_type="image/png")
    assert await do("show", "it") != seen(image("b"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reference is sent as JSON")
@pytest.mark.parametrize("how", ["list", "message"])
@simulated()
async def test_a_file_within_a_future_list_or_a_message_reaches_the_model(c, how):
    assert await run(c, how) == seen(image("a"))


@pytest.mark.xfail(strict=True, raises=stoker.StokerError, reason="a drop waits for no call")
@simulated()
async def test_a_drop_waits_for_its_agents_earlier_calls(c):
    assert await run(c, "drop") == seen("first", image("a"))
