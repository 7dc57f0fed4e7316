# Waiting requests filled a gateway session, which then failed for good

**Found by** a tester of the gateway.

**How it showed.** 200 workers shared one `X-Session-ID` and sent prompts of 900 KB. Some calls got 413, the session failed with `TooLarge`, and every later call with its id got 409.

**Cause.** The agent holds requests back from 192 MiB on, but it can do so only after they are stored. So they took all 256 MiB, and the next notice had no room.

**Fix.** The gateway marks a request and its parts as `deferrable`, and the owner answers those with `Unavailable` from 208 MiB on, counting what has not committed yet. The gateway repeats them until the agent has shed its history. Aborts are not marked, so they always get in. The rule holds only while messages take 64 MiB or more: a session that is full of replies would never make room.

A long request held its tenant's lock for the whole upload, so one that now waits for room would have stalled the tenant's other sessions. That lock is now held for one try, and a lock of the session for the whole upload.

**What is left.** 48 MiB are kept for replies, and each is stored twice. If the calls under way reply with more than about 24 MiB, the session still fails. That is in `tests/known/test_sessions.py`. I considered having the agent go on after a notice is refused, and left it: the agent counts its events ahead to find a key's reply, so a refused one would shift the count and could give a retry another call's reply.

**Cost.** A request that finds no room for 60 s gets 503. `Send` has one more field between hosts. Long uploads of a tenant's sessions take turns by the part.

**Tests:** `test_requests_leave_room_*` and `test_a_session_with_no_room_*` in `tests/gateway/test_busy_sessions.py`.
