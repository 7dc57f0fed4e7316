"""A child that returns the chat which it was given stores only what it has added."""

import pytest

import stoker
from stoker.testing.host import RehearsedAgent

app = stoker.App("returns")
model, PROMPT = app.model("m"), app.prompt("prompt", "say {what}")


@app.agent
async def extend(chat: stoker.Chat, text: str, how: str = "") -> stoker.Chat:
    if how == "cut":
        chat.truncate(1)
    elif how == "nested":
        return await extend(chat, text)
    elif how == "restart":
        stoker.restart(chat, text)
    await chat.ask(PROMPT.format(what=text))
    return chat


@app.agent
async def main(how: str) -> list[str]:
    chat = model.chat("x" * 5000)
    chat.add("first")
    returned = extend(chat, "a", how)
    chat.truncate(0)
    chat = await extend(returned if how == "future" else await returned, "b")
    again = await returned
    return [each["content"][:5] for each in chat.history()] + [str(len(again.history()))]


@pytest.mark.parametrize("how", ["", "cut", "nested", "restart", "future"])
def test_the_parent_gets_the_whole_chat(rehearse, monkeypatch, how):
    sizes, finish = [], RehearsedAgent._finish
    monkeypatch.setattr(
        RehearsedAgent, "_finish", lambda it, end: sizes.append(len(end.value)) or finish(it, end)
    )
    result = rehearse(app, main, {"how": how}, models={"m": lambda _: "ok"}).result
    first = ["first"] * (how != "cut")
    assert result == ["xxxxx", *first, "say a", "ok", "say b", "ok", str(3 + len(first))]
    assert max(sizes) < 1000 or how in ("restart", "future")
