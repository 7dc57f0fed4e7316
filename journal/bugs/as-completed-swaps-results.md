# `as_completed` swapped results in a replay

**Who found it.** A tester of agents and replay.

**How it showed.** After a restart, each of several generators held another's result.

**Cause.** asyncio starts awaitables in the order of their addresses, and Stoker ordered only native coroutines.

**Fix.** All other awaitables start next, in the order given. Coroutines still go first, so journals with one such awaitable replay as before.

**Cost.** None.

**Test.** `test_as_completed_starts_any_awaitables_in_the_order_given` in `tests/workflow/test_cancelled_waits.py`.
