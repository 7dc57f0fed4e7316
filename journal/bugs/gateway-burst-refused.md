# A burst on one gateway session got 413, and its aborts were dropped

**Found by** testers of sessions, of models and of clients.

**How it showed.** Of 3,000 small calls at once, about 2,000 got 413. When 2,000 clients left at once, half of their calls went on.

**Cause.** Requests and aborts are messages, and a session takes 1,000 unread ones. The gateway passed that refusal on, or for an abort ignored it.

**Fix.** A gateway session's agent reads all of its messages in time, so its full inbox is `Unavailable`, which the gateway repeats with a growing delay. An abort or a close is repeated for as long as the host runs. Before, an outage of 60 s dropped it too.

**Cost.** After an outage a request may wait up to 0.8 s longer. **Test:** `test_a_burst_waits_for_room_and_so_do_its_aborts` in `tests/gateway/test_busy_sessions.py`.
