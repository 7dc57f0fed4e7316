# A cancelled anyio group replayed differently, or lost wake-ups

**Who found it.** A tester of agents and replay.

**How it showed.** Whether a task saw a failure or a cancel changed in a replay. Tasks inside a `gather` were never woken.

**Cause.** anyio cancels scopes in the order of their addresses. Stoker sorted only the wake-ups afterwards, and counted some twice.

**Fix.** Scopes are cancelled oldest first, and one whose deliveries wake nobody rests until the next step. Rules 4 keep their sorting, with each wake-up counted once.

**Cost.** It wraps a private method of anyio, and was tried with version 4.17.

**Test.** `test_what_a_cancelled_anyio_group_shows_its_tasks_is_the_same_in_each_replay` in `tests/workflow/test_cancelled_waits.py`.
