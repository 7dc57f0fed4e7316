# A last call on a message that had come was dropped

**Found by** a tester who compared rules 3 with rules 2.

**How it showed.** `save(feedback); return` ended as done without `save`, though the message had been acknowledged long before.

**Cause.** Messages are lent when the loop is idle, and the sweep came first and cancelled the receive.

**Fix.** A return or a restart first serves the receives that calls wait for.

**Test.** `test_a_last_call_starts_with_a_message_that_has_come` in `tests/workflow/test_like_rules_2.py`.

**Cost.** None.
