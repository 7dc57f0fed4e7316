# A client sent a validator's iterator empty, in a field of any type

**Found by** a tester of clients, and by the fixer. It was a regression from 7b4c84e.

**How it showed.** A validator returned `filter(None, rows)` for `rows: list[int]`. `send` succeeded, and the agent got `[]`.

**Cause.** A client writes a value more than once and sends the last. Only `Iterable` fields were first made lists, and the comparison took
two iterators for equal.

**Fix.** A client first lists Python's own iterators in every field of a model that runs any code, and compares their items. Below a
serializer it leaves them alone, since that may write a file by its name. If Pydantic then draws from any iterator, the writer notices and
the value is refused. A validator's generator that has been read to its end is refused too, as Pydantic's own iterator was.

**What I tried first.** The refusal alone. It lost nothing in silence, but failed programs that work on 7b4c84e. Sending the first writing
would leave the items unchecked, and without their zones and unset fields.

**Tests.** Those of a client and a validator's iterator in `tests/workflow/test_iterable_fields.py`.

**Cost.** One more walk in a client, for a model with a validator. The last refusal comes after the iterator has been read, so the caller
must make the model again. What an agent does with such a field is in `an-agent-sends-a-validators-iterator-empty.md`.
