# Work that a clean-up reached indirectly was cancelled

**Found by** a tester of the change that [tied work to a clean-up](clean-up-guesses-what-it-waits-for.md). The design before it had the same gaps.

**How it showed.** A clean-up's work was dropped in silence, or the session failed, in programs that work under loop rules 2.

| Missed | Fix |
|---|---|
| A method that `aclosing`, `getattr`, `len` or `in` calls | These count as naming it |
| What the done-callback of kept work starts | The callback runs as part of that work |
| A call or a `gather` whose callback holds the clean-up's queue | Callbacks of all futures are searched, and not only those of tasks |
| A queue in a `ContextVar` | Each task's context is searched |
| Tasks in a `WeakSet`, or from `all_tasks()` | Weak references to tasks are followed, and `all_tasks` ties every task |
| A plain function that returns `asyncio.sleep(...)` | It counts as a sleep |

**Test.** `test_work_that_is_tied_indirectly_goes_on` in `tests/workflow/test_ties.py`.

**Cost.** More work goes on during such a clean-up. A queue in a context variable ties every task that has inherited it. Reading code for
what it can refer to stays incomplete: a computed attribute name or a global's data is still not followed.
