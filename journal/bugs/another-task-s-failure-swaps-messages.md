# A failure in another task made two receives swap their messages

**Found by** a tester who compared rules 3 with rules 2.

**How it showed.** The main task held a receive, and a helper was cancelled or handled a failure. The next receive got the held one's message.

**Cause.** A receive's maker is 0 when the agent has one task, and 0 matched every later task.

**Fix.** 0 matches only the agent's own function.

**Test.** `test_a_failure_in_another_task_leaves_receives_in_order` in `tests/workflow/test_like_rules_2.py`.

**Cost.** None.
