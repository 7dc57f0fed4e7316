# A timeout counted the time that its session spent parked

**Who found it.** A tester of sessions.

**How it showed.** A deploy parked a session for longer than its question's timeout. The user could not answer meanwhile, and the timeout fired as soon as it resumed.

**Cause.** Timers follow the journal's clock, which is the wall's.

**Fix.** The record `Stood` marks each park's start and end, and a run is told of them. At its first entry after a park, it puts off asyncio's and anyio's timeouts by that long. Sleeps keep their times, since one may be meant to end at a certain hour. Holding back the alarm on the host was the first idea, but any other entry moves the clock past the deadline too.

**What the first fix got wrong.** A tester found that it put off `timeout_at` too, and joined two parks with no entry between them, however long the session had been open meanwhile. The second fix still chose timers by their callback's name and made an exception of `timeout_at`. So another tester's message was accepted after an anyio `CancelScope`'s fixed deadline, and an agent's own callback named `_on_timeout` was put off as well. Now a timer keeps its time unless it is known to end a timeout that was given as a delay.

**A moved timeout.** `Timeout.reschedule` is given only a time. That now counts as a delay if the calling function has just read the loop's clock and passes the very sum of that and something, as Python's own example does. Any other keeps its time, as in 0.5.0. The first rule took any `+` after the reading for that sum. Two testers found that `reschedule(min(loop.time() + 60, closes))` then accepted a bid after its closing time. Now the reading is followed through the caller's bytecode, and a branch or another call loses it. So a delay that is added in a helper still counts the time spent parked, which `tests/known/test_open_timeouts.py` shows. A clock that returns a subclass of `float` could have followed the sum exactly, but agents would then pass that type to calls.

**Cost.** Two small records for each try of a parked session. `Timeout.when()` still gives the first deadline.

**Test.** `test_a_timeout_does_not_count_the_time_spent_parked` in `tests/host/test_exact_replays.py`, and `tests/workflow/test_parked_time.py`.
