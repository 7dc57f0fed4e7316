# A validator's generator inside a `TypedDict` arrived empty

**Found by** a tester of `a-validators-generator-arrives-empty.md`.

**How it showed.** A client sent `[]` for an `Iterable` in a model's `TypedDict` field, if a validator returned a generator for it.

**Cause.** A client writes a value more than once. The search for `Iterable` in a field's annotation followed only type arguments. So it
also missed a `NamedTuple`, a dataclass and a type alias, and there too an agent's second use of the model sent an empty field.

**Fix.** The search covers every type within the field, short of another of Pydantic's classes.

**The same mistake elsewhere** is in `a-client-sends-a-validators-iterator-empty.md`.

**Test.** `test_so_do_those_of_one_inside_another_type` in `tests/workflow/test_iterable_fields.py`.

**Cost.** Any iterator in such a `TypedDict` or dataclass becomes a list, also in a sibling of the `Iterable`. It has the open bugs of
`next` and `islice`.
