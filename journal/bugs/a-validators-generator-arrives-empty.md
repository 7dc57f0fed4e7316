# A validator's generator arrives empty

**Found by** a tester. A client sent `[]` for an `Iterable` field whose validator returned a generator.

**Cause.** A client writes a value more than once, and only Pydantic's own iterators were first replaced by lists.

**Fix.** Any iterator in a field annotated with `Iterable` or `Generator` is replaced. Other fields may hold a file, so they are left alone.

**Cost.** Such a field now behaves as other `Iterable` fields do, including the open bugs of `next` and `islice`. A model whose validator changes the items again at each reading is refused, as with a list. It used to arrive changed twice.

**Test.** `test_the_items_of_a_validators_iterator_arrive`.
