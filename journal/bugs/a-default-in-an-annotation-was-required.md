# A parameter with a default in its annotation was required

**Who found it.** A tester of the frameworks, as a lead.

**How it showed.** A call that left out `size: Annotated[int, Field(default=7)]` was refused, though the frameworks' own tools take it.

**Cause.** Only Python's defaults made a parameter optional.

**Fix.** `Signature` also takes the `Field`'s. An agent's `default_factory` does not count, since a replay might get another value.

**Cost.** The tool's schema changes, so older sessions keep the old rule.

**Test.** `test_a_default_within_an_annotation_is_used` in `tests/integrations/test_hooks.py`.
