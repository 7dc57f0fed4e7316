# One `str | Iterable` changed how a model's other fields were read

**Found by** a tester of values. It was a regression of `an-iterable-field-arrives-empty.md`.

**How it showed.** Beside a field of `openai`'s message type, `StrictBool` took `"yes"`, and a time for `date | datetime` became a date.
`str | Iterable[Path]` was refused.

**Cause.** To keep text from being split into characters, the whole value was read as Python data, and in the end with `strict=False`.

**Fix.** The value is read as JSON again. The copy of Pydantic's schema that gives times their zones now also has a list in place of each
`Iterable`. That mends two older bugs: a validator no longer uses up a client's items, and `Iterable[str] | Literal["all"]` keeps its text.

The same tester found that an iterator inside a model's `Any` field was still emptied by the first `emit`. Such models are now searched too.

**Test.** `tests/workflow/test_iterable_fields.py`, from `test_a_strict_field_beside_one_stays_strict` on.

**Cost.** One more walk when a model with an `Any` field or a bare container is written. It was not measured. A validator that is run on
reading gets a list, and not an iterator.

**What is left.** Copies that share an iterator, and models that read their own JSON (`open-values.md`).
