# A `gather` of receives took time with the square of their number

**Found by** a tester who compared rules 3 with rules 2.

**How it showed.** 1,500 receives in one `gather` replayed in about half a minute.

**Cause.** Each message had every open receive reviewed, to see whether its own message had to come back.

**Fix.** Receives with a message leave the line. Those whose messages one future waits to deliver are kept together under it, and only that future is looked at until it is no longer waited for.

**Test.** `test_a_wait_for_many_receives_takes_linear_time` in `tests/workflow/test_mail_order.py`.

**Cost.** None.
