"""A restart's arguments quote their chats, and come back byte for byte."""

from random import Random

import msgspec
import pytest
from msgspec import Raw
from msgspec.json import decode, encode

from stoker.workflow.encoding.quoting import Quoted, quote, unquote

ALPHABET = 'ab "\\\n\x00é😀,:[]{}'


def text_of(rng, size):
    return "".join(rng.choices(ALPHABET, k=size))


def chat_of(rng, count):
    def message(n):
        text = text_of(rng, rng.choice([3, 300, 2000]))
        call = {"id": str(n), "function": {"name": "f", "arguments": text_of(rng, 400)}}
        return rng.choice(
            [
                {"role": "user", "content": text},
                {"role": "user", "content": [{"type": "text", "text": text}] * 2},
                {"role": "assistant", "content": text, "tool_calls": [call]},
            ]
        )

    return [message(n) for n in range(count)]


def round_trip(value, *chats):
    """Returns the share of its size that is stored."""
    data, given = encode(value), {str(n): [*map(encode, its)] for n, its in enumerate(chats)}
    quoted = decode(stored := encode(quote({"it": Raw(data)}, given)), type=Quoted)
    assert {name: bytes(it) for name, it in unquote(quoted, given).items()} in ({"it": data}, {})
    return len(stored) / len(data) if quoted.fields else 1


@pytest.mark.parametrize("as_text", [False, True])
def test_a_history_is_stored_without_its_texts(as_text):
    chat, other = chat_of(rng := Random(0), 200), chat_of(rng, 50)
    history = ["x" * 20_000, *(dict(reversed(it.items())) for it in chat[20:]), *other]
    assert round_trip(encode(history).decode() if as_text else history, chat, other, chat) < 0.3


@pytest.mark.parametrize("seed", range(30))
def test_any_history_comes_back_as_it_was(seed):
    chat = chat_of(rng := Random(seed), 40)
    history = [*rng.choices(chat, k=30), *chat, *chat_of(rng, 5)]
    for _ in range(10):
        edited = rng.randrange(len(history))
        history[edited] = rng.choice([encode(history[edited]).decode(), str(history[edited])])
    round_trip(rng.choice([history, encode(history).decode()]), chat, [*reversed(chat)], [])


def test_a_text_that_looks_like_the_json_between_two_strings_does_no_harm():
    numbers = [*range(3000)]
    between = f":{msgspec.json.encode(numbers).decode()},"
    assert round_trip({"a": numbers, "b": 1}, [{"content": between}]) < 0.1


def test_messages_that_a_worker_has_dropped_are_not_quoted():
    assert not quote({"it": Raw(encode("x" * 10_000))}, {"0": [b""] * 3}).fields
