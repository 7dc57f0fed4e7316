# `show` counted attempts that no server had seen

**Found by** a tester of the clients.

**How it showed.** After one 429 with `Retry-After: 2`, `stoker show` reported eight failed attempts. The server had had two requests.

**Cause.** While a server is left alone, its adapter answers each request at once without sending it, and the host tries again. The host counted every such round.

**Fix.** Such an answer says that it made no attempt. The host leaves it out of the count, and books the pause after it as a wait for an instance that can serve the call.

**Test.** `tests/control/test_attempts.py`.

**Cost.** One more counter for each step. Nothing stored changes its form.

**Wrong guesses.** Taking the round off the step's count of sends looked simpler. But controllers read that count to decide whether a step is new, so scheduling would have changed. Leaving the count out alone was not enough either: the wait of a call that another call's refusal held back then had no cause on record.
