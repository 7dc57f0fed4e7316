# A message was taken for read when it was not, and the reverse

**Found by** a tester of cancellation.

**How it showed.** After `await asyncio.wait([message, call])` had returned both, the next receive got the same message, and `message.result()` raised `InvalidStateError`. In the other direction, a message was lost to `wait_for(receive())` in a `TaskGroup` that failed, and to a finished `gather` that was never awaited before a restart.

**Cause.** Reading was inferred from how often `result` had been called on the receive, and from a chain of wrappers that was guessed when the message was lent. Nothing saw the agent await a wrapper.

**Fix.** It is observed (`replay/loans.py`). Each future to which asyncio hands the value becomes a carrier of the message. The message is read when a carrier gives its value to the agent's own code, wakes that code or tells it that it is done. It comes back when nothing waits for a carrier and no variable leads to one. A `wait` that could not have returned without the message has read it. One that ends by a timeout or a failure has not, but a receive that it reports as done stays done.

A carrier's class is changed when it gets a message, so that other tasks and gathers pay nothing.

**What I got wrong.** My first version searched for each message's holders as a group, and the search assumes that groups share nothing. So a held `gather` of two receives gave its first message twice. 24,000 random programs missed it, as none left such a `gather` waiting, and a comparison of 33 small programs with rules 2 found it. The random programs now nest asyncio's wrappers at random. They then found that Python 3.11's `wait_for`, when cancelled, asks whether its future is done. My `done` took that for a poll and gave it a queued message, so the cancellation was dropped.

**Limits.** A message that comes back can be read after a later one. One that served only as a signal, in a `wait` that timed out or also returned a failure, comes again: a repeat was judged better than a loss.

**Tests.** `test_a_receive_that_a_wait_reports_as_done_stays_done` and the tests after it in `tests/workflow/test_receives.py`, `test_random_mail.py` and `test_like_asyncio.py`.

**Cost.** A loop of receives and calls took 70 µs an entry before and 54 to 61 µs after, by hand on a busy machine, which is within the noise.
