# A timeout was put down to a call that the clean-up cancelled

**How it showed.** A timeout ended an `asyncio.wait`, the agent then cancelled a background call, and the timeline blamed that call. An agent that waited for its own `call_later` timer was shown as waiting for its only open call.

**Cause.** The host took the first call that a step cancelled for the one that had been awaited. It also took every timer but a sleep's for a timeout, which counts for nothing while a call is open.

**Fix.** Before a timeout or a cancellation acts, the run follows the task that it will interrupt, and reports those calls with its cancels. It now gets through `wait`, `wait_for`, `shield` and task groups, since asyncio's own callbacks hold the future that they end. A timer is a timeout only if it is asyncio's or anyio's, or cancels something.

**Cost.** A few bytecodes a step. Following is linear in an agent's tasks, calls and timers, so with over 500 of them it names no call.

**What cannot be had.** An `Event`, a `Queue` or a bare future does not show who will set it. If several calls could, the timeline marks them all and says that it does not know.

**Tests.** `test_a_timeout_is_not_put_down_to_a_call_that_its_clean_up_cancels` and the next in `tests/page/test_history.py`.
