# An event's text under `Decimal | str` became a number

**Found by** a tester of clients. The release of format 2 has it too.

**How it showed.** An agent emitted `Cell(value="007")`, and `next_event(Cell)` gave `Decimal(7)`. A union of text with a UUID, a date, a
duration, a path or bytes did the same.

**Cause.** Reading JSON, Pydantic takes the first member that fits. Other doors read a value back and then mark it `literal`, but an event
has no type to be read back as.

**Fix.** The notes that count an event's classes now count its text too, but only in a record's fields that have such a union. If the reader
finds less text than that, it reads the event again as `literal`. It keeps that value if it is written as the same JSON, and else refuses.

**What I rejected.** Marking every such event `literal` would turn the `Decimal` in `[Decimal("1.5"), "unknown"]` into text, though it
arrives whole today. A trial in the agent would run validators at each `emit`.

**Test.** `tests/workflow/test_text_in_unions.py`.

**Cost.** Such events and results have one more note for each place. Once an event is read again, a real `Decimal` in such a union arrives as
plain text. A reader that leaves out or changes other fields is refused. Plain JSON is in `open-values.md`.
