# A validator's generator inside a `TypedDict` arrived empty

**Found by** a tester of `bug-a-validators-generator-arrives-empty.md`.

**How it showed.** A client sent `[]` for an `Iterable` in a model's `TypedDict` field, if a validator returned a generator for it.

**Cause.** A client writes a value more than once. The search for `Iterable` in a field's annotation followed only type arguments. So it
also missed a `NamedTuple`, a dataclass and a type alias, and there too an agent's second use of the model sent an empty field.

**Fix.** The search covers every type within the field, short of another of Pydantic's classes.

**The same mistake elsewhere.** A validator that returned a generator for `list`, `Sequence` or `Any` was sent empty by a client too. So
was an `Iterable` behind a generic alias, or as the parameter of a generic Pydantic dataclass. The writer now notices any iterator that
Pydantic has drawn items from, and a client refuses the value. It knows that only afterwards, so the caller must make the model again.

**What I turned down.** Listing every iterator would read a file that a serializer writes by its name. Refusing in an agent too would
fail programs that work, since an agent writes a value once. Its second use finds the generator empty, as a second `model_dump` would.

**Tests.** The last two of `tests/workflow/test_iterable_fields.py`.

**Cost.** Any iterator in such a `TypedDict` or dataclass becomes a list, also in a sibling of the `Iterable`. It has the open bugs of
`next` and `islice`.
