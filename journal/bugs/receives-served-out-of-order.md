# Receives swapped their messages, and a listener starved

**Found by** a tester of cancellation.

**How it showed.** `name = create_task(receive()); await ask(); city = create_task(receive())` swapped the answers if `city` was awaited first. A listener on which one timed `wait` had given up got no message again, once a later receive had timed out too. A restart's clean-up got no message inside `wait_for` or `gather` while any timer was set. Rules 2 had all three right.

**Cause.** The rule served only a receive that something waited for, and then made exceptions: receives made in the same step, orphans when nothing else could happen, two named tasks during a restart.

**Fix.** The rule is turned round. Receives are served in the order made, as by a `Queue`, and one loses its turn only once the agent has given up on it: its waiters have gone, no variable leads to it, or an exception reached its task before it was awaited. A task that was given up on is served whenever no other receive waits. During a restart, the search that the sweep uses says which receives are the clean-up's, and the others are served when the clean-up neither calls nor sleeps.

**What I got wrong.** With no memory of who had been passed, a one-shot `ask_the_user()` that a failed `gather` had left behind took the message that came while the agent worked on the one before. It cannot be told from a listener. So a task that another receive has beaten to a message waits while the agent has a call running. Strict order also brought back an old loss, in `r = receive(); await failing(); await r` inside a `try`, where the variable outlives its use. That is why an exception counts as giving up. One random program in 20,000 then showed that a failing `TaskGroup` had been taken to give up on its tasks, though it waits for their clean-up.

**Limits.** A receive that the agent holds, and never awaits, keeps its turn and its message until the variable goes or the agent restarts.

**Tests.** In `tests/workflow/test_receives.py`, those from `test_a_receive_that_is_made_ahead_keeps_its_place` on. `test_like_asyncio.py` compares who gets which message, and when, with plain asyncio.

**Cost.** A search of the agent's variables for each entry, while a receive that was made ahead stands before another.
