# An `AliasPath` that ended early was refused

**Found by** a tester of values. It was a regression from fd1960b, and no release has it.

**How it showed.** With `assignee: str = Field("nobody", validation_alias=AliasPath("assignee", "login"))`, a message of `{"assignee": null}`
was refused, and a tool that returned it failed its session. Pydantic gives the default.

**Cause.** The check for one-way aliases took the field's name for a key that is not read, although its own path begins there. It then
compared `null` with the default.

**Fix.** A key that any field's path begins with counts as read, as it does in the check for unknown keys.

**Test.** `test_a_field_takes_its_default_if_its_path_ends_early` in `tests/workflow/test_aliases.py`.

**Cost.** An event of such a model is read as the default again (`open-values.md`). As an argument or a message the model is still refused.
