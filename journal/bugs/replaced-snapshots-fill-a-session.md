# Snapshots that had been replaced counted against a session's limit

**Found by** a tester of sessions, for messages. A tester of the core then showed the worse form.

**How it showed.** A session of 200 MB that had left memory refused a one-byte message with 413. One of 160 MB had a six-byte result committed as `TooLarge` after its host restarted, and failed.

**Cause.** The log holds every snapshot. Only the replay of the object's agent shows which ones were replaced, and the limit was checked before that.

**Fix.** `Session.exceeds` leaves snapshots out until the session has replayed. It adds them up only when the plain size is over the limit. Replaying before the check would have mended `send` alone: a first
agent's results come in while its children are still replaying.

**Cost.** During a replay a session can pass its limit by the size of its live snapshots. **Test:** `test_snapshots_that_were_replaced_do_not_fill_a_session` in `tests/host/test_late_attempts.py`.
