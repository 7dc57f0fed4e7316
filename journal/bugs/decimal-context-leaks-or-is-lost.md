# A decimal context reached another session, or was lost

**Who found it.** A tester of objects and values.

**How it showed.** One tool's `prec = 2` changed another session's sum. The rounding that a class with `restore` set was gone in its next call.

**Cause.** Each call had a new copy of the context variables, but all copies held the import's one mutable decimal context.

**Fix.** Each call and each job in a thread pool gets its own decimal context. From rules 5, an object that keeps its process keeps its context variables.

**Cost.** A plain class's `def` that calls `decimal.setcontext` is now refused, as an async one was.

**Test.** `tests/sandbox/test_calls_apart.py::test_a_decimal_context_stays_with_its_object_or_its_call`.
