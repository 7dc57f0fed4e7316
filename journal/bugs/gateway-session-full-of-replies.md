# A crowded gateway session failed for good, and a half-stored request jammed one

**Found by** testers of the gateway.

**How it showed.** If the calls under way replied with more than the 24 MiB that were kept for them, the session failed, and every later request got 409. A long request that crossed 208 MiB between two of its parts waited 60 s with no call under way, and got 503. So did every request after a host had been killed in the middle of an upload.

**Cause.** A reply that found no room failed its call, as it should. But the notice that says so is an event, which found no room either, and the agent ends when it cannot tell its clients. In the second bug the host waited for the agent to shed its history, and the agent waited for the rest of the request.

**Fix.** A gateway's notices are never refused for the session's size. Each answers a request or copies a reply that there was room for, so they are bounded. The host makes a request wait only while the session is working. The agent forgets half-stored requests when a host starts, and asks again for those whose host still runs.

**What I dropped.** Keeping more room for replies only moves the threshold.

**Cost.** A gateway session can hold about twice its limit for a moment.

**Test.** `tests/gateway/test_busy_sessions.py`. `test_a_full_session_fails_its_requests_at_once` expected the session to fail; it now requires the paid reply, and 413 for the next request.
