# `asyncio.wait` swallowed a failure

**Who found it.** A tester of agents and replay.

**How it showed.** With `FIRST_EXCEPTION`, a failure that nobody read was never listed, and the session was `done`.

**Cause.** asyncio's own callback calls `exception()`, which counted as the agent's look.

**Fix.** That callback's look does not count.

**Cost.** An agent that never reads such a failure now fails, as documented.

**Test.** `test_waiting_for_the_first_exception_does_not_handle_it` in `tests/workflow/test_cancelled_waits.py`.
