# An event drained an iterator that it did not write

**Found by** a tester of values. It was a regression from f99ebaf, and no release has it.

**How it showed.** An agent looped over `task.steps`, an iterator in a subclass of `Task`, and emitted `Status(task=task)` at each step. The
loop ended after one step, with no error.

**Cause.** Before a model is written, iterators in its fields are made lists. That walk followed the value's own class, but Pydantic writes
only the fields of the annotated one.

**Fix.** The walk carries the records that the annotation names, and leaves Python's own iterators alone in the fields that a subclass adds.
Undoing f99ebaf would have sent a validator's iterator empty at its second use again.

**Test.** `test_an_event_leaves_alone_a_subclasss_iterator_that_it_does_not_write` in `tests/workflow/test_iterable_fields.py`.

**Cost.** If Pydantic is told to write such a field after all, its iterator counts as one that cannot be listed. An agent may then send it
once, and it is refused when it is empty.
