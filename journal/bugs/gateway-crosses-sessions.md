# The gateway waited on a deleted session, or answered from the next one

**Found by** testers of sessions and of the record of requests, and a code review.

**How it showed.** A host was paused while a gateway session was deleted and its `X-Session-ID` used again. The old call never ended, and new calls at that host were never answered. A keyed retry got 200 with another request's reply.

**Cause.** The follower of a session's events kept its cursor and polled by id, and new requests shared it. The read of a repeated answer, and the late `Abort` and `Close`, also went by id.

**Fix.** Each request first reads the session's status, and names that generation in all that it sends. Followers are kept by id and generation. A request whose session is deleted under it gets 409.

Pinning only the follower is not enough: a new request would join the dead follower, and fail for no reason.

**Cost.** A request that overlaps another of its session at the same host now makes the first read too, which is one commit.

**Tests:** the first three in `tests/gateway/test_busy_sessions.py`.
