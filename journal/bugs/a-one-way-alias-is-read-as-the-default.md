# An event's field with a one-way alias was read as its default

**Found by** a tester of clients. The release of format 2 has it too.

**How it showed.** An agent emitted a model with `dry_run: bool = Field(False, validation_alias="dryRun")` set to true, and `next_event` gave
false. So did `AliasChoices`, `AliasPath` and an `AliasGenerator`, and a field whose `exclude_if` had left out `None` where the default is 5.

**Cause.** A reader may leave out keys that it has no use for, and the comparison knew only `serialization_alias` as a key that stands for a
field. I found that it also skipped that check for a model with `extra="ignore"`, with a validator that runs before its fields, or inside a
model with any validator. A model's reply for `returns=` is read in the same way.

**Fix.** One rule holds at every door. If a key is a field's name or the key that it is written under, and the field has taken its default,
the two values must be the same, or the value is refused. That covers a renamed struct too. A field that was set, is missing from the JSON,
and has a default that `exclude_if` would have written, is refused.

**Test.** `tests/workflow/test_aliases.py`.

**Cost.** Such an event can be read only with no type, or with a class that reads its keys. A reader can no longer pass over a key that has
the name of one of its own aliased fields, unless it sets `extra`. What an event leaves out in other ways is in `open-values.md`.
A key that begins a path was later exempted (`a-path-that-ends-early-is-refused.md`).
