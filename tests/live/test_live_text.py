"""`LiveText` against a plain list of characters."""

from random import Random

import pytest

from stoker.protocol.deltas import Reasoning, ToolDelta, part_of, text_in
from stoker.protocol.live import START, LiveText, after


def draw(rng, count):
    deltas, calls = [], 0
    for _ in range(count):
        text = "".join(rng.choices("ab é🙂", k=rng.randint(1, 5)))
        match rng.randrange(8):
            case 0:
                deltas.append(Reasoning(text))
            case 1:
                deltas.append(ToolDelta(calls, f"c{calls}", "edit", text))
                calls += 1
            case 2 if calls:
                deltas.append(ToolDelta(calls - 1, "", "", text))
            case _:
                deltas.append(text)
    return deltas


def characters(deltas):
    return [(part_of(it), c) for it in deltas for c in getattr(it, "name", "") + text_in(it)]


def text_of(deltas, chars_max=10**6):
    text = LiveText(START, chars_max)
    for delta in deltas:
        text.append(delta)
    return text


@pytest.mark.parametrize("seed", range(20))
def test_a_reader_gets_the_rest_however_the_text_was_cut(seed):
    rng = Random(seed)
    deltas = draw(rng, rng.choice([5, 50, 3000]))
    recut = text_of(text_of(deltas).read(START)[1])
    for count in rng.sample(range(len(deltas) + 1), 5):
        had = text_of(deltas[:count]).end
        position, rest = recut.read(had)
        assert position == had and characters(rest) == characters(deltas[count:])


@pytest.mark.parametrize("other", ["one twO", Reasoning("one two"), "one two three and more"])
def test_a_reader_of_another_text_starts_over(other):
    assert text_of(["one ", "two three"]).read(after(START, other)) == (START, ["one two three"])


def test_a_tool_call_with_another_id_is_another_text():
    had = after(START, ToolDelta(0, "a", "edit", "{"))
    assert text_of([ToolDelta(0, "b", "edit", "{}")]).read(had)[0] == START


@pytest.mark.parametrize("seed", range(20))
def test_a_copy_stays_a_start_of_the_text_through_repeats_and_gaps(seed):
    rng = Random(seed)
    deltas, copy = draw(rng, 40), LiveText()
    sent = [(text_of(deltas[:at]).end, delta) for at, delta in enumerate(deltas)]
    for at in range(len(sent)):
        for position, delta in rng.choices(sent[max(at - 3, 0) : at + 2], k=2):
            before = copy.end[0]
            assert copy.merge(position, delta) == (position[0] <= before)
            has = characters(copy.read(START)[1])
            assert len(has) >= before and has == characters(deltas)[: len(has)]


def test_only_the_newer_text_is_kept_and_its_offsets_go_on():
    text = text_of([f"{n:04} " for n in range(1000)], chars_max=100)
    (offset, _), (rest,) = text.read(START)
    assert rest.endswith("0998 0999 ") and 50 <= len(rest) <= 100 and offset + len(rest) == 5000


def test_the_committed_reply_only_adds_to_a_start_of_it():
    text = text_of([Reasoning("hm"), ToolDelta(0, "c", "edit", '{"a'), "\n"])
    had = text.end
    call = {"id": "c", "function": {"name": "edit", "arguments": '{"a":1}'}}
    text.complete({"reasoning_content": "hm", "content": "\n", "tool_calls": [call]})
    assert text.read(had) == (had, [ToolDelta(0, "", "", '":1}')])
    text.complete({"content": "other"})
    assert text.read(had) == (START, ["other"])
