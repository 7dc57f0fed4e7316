# Under a rate limit, a call that needed two requests was paid for without end

**Found by** a tester of the model adapters.

**How it showed.** With room for one request at a time, a repaired chat or an irregular stream was answered again and again, and never committed.

**Cause.** The call's first answer spent the allowance, so its next request got 429. That ended the attempt, and the next one began from nothing.

**Fix.** A later request of a call that finds the server busy waits and is sent again, and the call keeps its state. That covers 503 too, which is what nginx's limiter says. The wait is outside the timeout.

**Test.** `tests/engines/test_limits.py`.

**Cost.** Such a call keeps its slot and its server while it waits, so it reaches a free peer only as a copy, after 20 s.

**Limit.** After 24 refusals that name no time, which take over a minute, the call starts again, so that a server that stays busy cannot keep it.
