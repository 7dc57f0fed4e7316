# A second `wait_for` of a future gave the copy that the agent had changed

**Found by** a tester of values.

**How it showed.** After `(await asyncio.wait_for(future, 5)).pop()`, the same `wait_for` gave the shorter list. A plain `await` did not.

**Cause.** Each `await` gives a new copy, and `result()` gives each task one. In Python 3.11 `wait_for` calls `result()`.

**Fix.** `Future.result` treats a call from `wait_for` as an `await`.

**Test.** `test_each_wait_for_gives_a_new_copy` in `tests/workflow/test_ordinary_values.py`.

**Cost.** `result()` of a mutable value looks at its caller's frame.
