# One request that was always refused blocked its server for all

**Found by** a tester of the model adapters.

**How it showed.** One request always got 502. Other sessions' calls did not reach the idle server in 130 s.

**Cause.** Three refusals in a row closed the whole server, and the refused request was always the first to come when it opened.

**Fix.** A wait that Stoker guesses holds back only the chat that was refused. A wait that the server names holds for all, and the refused chat waits longer, so that others come first.

**Test.** `test_requests_that_are_always_refused_hold_back_no_other`, and the test after it.

**Cost.** An overloaded server that names no time gets a request from each waiting chat every 4 s.

**Wrong guesses and limits.** Counting only refusals of different requests was the plan. Three bad requests would then do what one did.
