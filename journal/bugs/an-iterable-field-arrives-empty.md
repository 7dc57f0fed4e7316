# A Pydantic model's `Iterable` field arrived empty

**Found by** a tester of clients. From a client it was a regression.

**How it showed.** A client sent a model that held `openai`'s message types, and the agent got no tool calls. An agent that passed such a
model to two tools gave the second an empty field, in earlier releases too.

**Cause.** Pydantic keeps such a field as an iterator that can be read once. A client writes a value three times and sent the last, and the
comparison took any two iterators for equal.

**Fix.** Each such iterator is replaced by a list, in place, before its model is written and as soon as it is read
(`encoding/iterators.py`). Its items are then compared like any others. One that something else has already emptied is refused.

**What the first version missed.** Reading JSON, Pydantic takes `"hi"` in `str | Iterable[Part]` for an iterable of characters. Nothing had
looked at those before, so every plain user message was now refused. A type with such a union is read as Python data, where text stays text.

A later tester showed that nested iterators, as from `groupby`, arrived empty, because the outer one was read to its end first. Each item is
now listed as it is drawn.

**Test.** `tests/workflow/test_iterable_fields.py`.

**Cost.** One more walk of a model that has such a field, or is generic. The field is a list, so `next` needs `iter` first.
