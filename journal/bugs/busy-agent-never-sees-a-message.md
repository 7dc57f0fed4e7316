# A busy agent never saw a message

**Found by** a tester who compared rules 3 with rules 2.

**How it showed.** `asyncio.wait` beside a finished job, and `wait_for(shield(stop), 0)`, never reported a message that had come.

**Cause.** Messages are lent when the loop is idle, and neither check lets it become so.

**Fix.** A `wait` serves its receives, in the order made, as it ends. `shield` serves its receive if no older one lacks a message. Two other checks were [fixed later](messages-skipped-or-out-of-order.md).

**Test.** `test_a_check_that_does_not_block_sees_a_message` in `tests/workflow/test_like_rules_2.py`.

**Cost.** None.
