"""A framework's session replays whichever of the app's prompts a deploy rewords."""

import pytest

import stoker
from stoker.integrations.chats import Conversations
from stoker.workflow.calls import Parked
from tests.workflow.driver import Driver, model


def driver(sent, rules, more=(), **words):
    async def main():
        conversations = Conversations()
        history = [{"role": "system", "content": each} for each in (sent, *more)]
        while True:
            history.append({"role": "user", "content": "Hello"})
            history.append((await conversations.ask(model, history, {})).reply.message)

    app = stoker.App("a")
    return Driver(main, rules=rules, prompts={n: app.prompt(n, it) for n, it in words.items()})


def replay(first, second):
    first.say(0, "Hi")
    first.say(1, "Hi")
    for entry in first.journal:
        second.feed(entry, replaying=True)
    assert second.out[2].fingerprint == first.out[2].fingerprint


@pytest.mark.parametrize("rules", [4, 5])
@pytest.mark.parametrize(
    ("before", "sent", "after"),
    [
        ({"a": "Old"}, "Old", {"a": "New"}),
        ({"a": "New"}, "Old", {"a": "Old"}),
        ({"a": "Old", "b": "Old"}, "Old", {"a": "New", "b": "Old"}),
        ({"a": "Old", "b": "Old"}, "New", {"a": "Old", "b": "New"}),
        ({"a": "New", "b": "Old"}, "Old", {"a": "Old", "b": "Old"}),
    ],
)
def test_a_rewording_parks_nothing(rules, before, sent, after):
    replay(driver("Old", rules, **before), driver(sent, rules, **after))


@pytest.mark.parametrize("words", [{"a": "Old", "b": "New"}, {"a": "Other"}])
def test_another_prompt_or_other_plain_text_parks(words):
    with pytest.raises(Parked, match="strayed"):
        replay(driver("Old", 5, **words), driver("New", 5, **words))


@pytest.mark.parametrize("rules", [4, 5])
def test_a_rewording_is_found_among_many_prompts_and_instructions(rules):
    others = {f"p{n}": f"Words {n}" for n in range(10)}
    more = "Plain 1", "Plain 2", "Plain 3", "Plain 4", *others.values()
    first, second = (driver("Old", rules, more, **others, a=words) for words in ("Old", "New"))
    replay(first, second)
