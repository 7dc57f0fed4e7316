# A background task cancelled the call that clean-up needed

**Found by** a tester who compared rules 3 with rules 2.

**How it showed.** `finally: await destroy(machine)` failed if another task waited for `machine` in `wait_for` or a `TaskGroup`.

**Cause.** Both pass a cancellation on without its message, and a spared call refused only one that had the message.

**Fix.** During the sweep, an ordinary task's bare cancellation gets the message. A spared call also refuses the one that the `wait_for` of Python 3.11 relays.

**Test.** `test_a_background_task_does_not_cancel_what_clean_up_needs` in `tests/workflow/test_like_rules_2.py`.

**Cost.** None.
