# An agent's second use of a model sent a validator's iterator empty

**Found by** the fixer of the same fault in clients. Earlier releases have it too.

**How it showed.** A validator returned `filter(None, rows)` for `rows: list[int]`. The agent passed the model to two tools, and the second
got `[]`.

**Cause.** Only a client listed such an iterator before writing it. An agent let Pydantic draw the items, and took two iterators for equal.

**Fix.** Every writer now does what the client did, so the switch between them is gone, and the items are compared. The comparison uses up
the copy that was read back, so that is read anew before a result is written again with its defaults. An iterator that cannot be listed,
below a serializer or of the app's own class, is refused if it gives no items. Refusing it outright would fail programs that send it once.

**Tests.** Those of an agent and a validator's iterator, and of a result that is written again, in
`tests/workflow/test_iterable_fields.py`.

**Cost.** One more walk of each model that has a validator. Writing 30,000 such models of three fields as an argument went from 1.14 s to
1.55 s of CPU time, the best of five runs on a busy machine. An iterator that cannot be listed is refused also when it was always empty. A
validator whose iterator would change the items a second time is now refused, as one that returns a list is.
