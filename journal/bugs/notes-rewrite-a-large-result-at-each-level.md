# One `await` of a large result with a `Path` or a validator parked its agent

**Found by** a tester of values. It was a regression of the fix that lets notes follow a list's items.

**How it showed.** A tool returned a tree of 49,000 Pydantic nodes with unset fields, and the agent was parked as it awaited it.

**Cause.** If a type runs any code, each list's items were written again in Python to see whether they had moved, so a subtree was written once
for each level above it. Pydantic reads a `Path` with a function, so that counted as code.

**Fix.** The whole value is first written once by the libraries alone. If that is the JSON that was read, nothing has moved. An item that is
unchanged is not looked into either. That was not enough for 120,000 paths on a busy machine, so Pydantic's own functions for paths and URLs
no longer count as code. Each `await` also decoded the result a second time, since asyncio calls `result()` to wake a task and drops the
value; that call now makes no copy (`test_one_await_reads_a_result_once`). While doing this I saw that a client's list for a `set` of times got its notes by sorted position, so
such sets are now always matched item by item.

**Tests.** `test_a_tree_with_a_validator_is_not_written_again_at_each_level` and `test_a_list_that_becomes_a_set_keeps_each_times_zone` in
`tests/workflow/test_ordinary_values.py`.

**Cost.** None. Reading that tree took 3.4 s and now takes 0.5 s; 120,000 flat models took 5.7 s and take 1.9 s (one run, on a busy machine).
