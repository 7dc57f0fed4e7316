# A `wait` that other work ended made two receives swap messages

**Found by** a tester who compared the system with 7b4c84e.

**How it showed.** With `name, city = receive(), receive()`, and a `wait([job, name], return_when=FIRST_COMPLETED)` that the job ended,
`tool(city)` got the first message.

**Cause.** A receive that had been awaited, and had no waiter now, counted as given up, however its waiter had ended.

**Fix.** When a `wait` ends with no failure or timeout, each receive that it leaves pending stays ahead of all the receives that exist by then.
Like one that was never awaited, it leaves the line, or gives its message back, once the code can no longer read it.

**What I tried first.** The receive kept its place against those made after the wait too, which is what the manual says. The tester's script
and 1,000 random agents passed. But these three agents, which had read every message, then skipped one, as they do under rules 2:

| After the wait the agent awaits a new receive, and | Read before | Read with that rule |
|---|---|---|
| cancels the wait's pending set only in a `finally` | 1, 2 | 2, 3 |
| leaves the old receive in an attribute | 1, 2 | 2, 3 |
| replaces that attribute in each turn of a loop | 1, 2, 3 | 1, 3, 4 |

A receive in a set or an attribute counts as readable, so these look like an agent that will come back for it. New receives therefore still pass.
That form [stays open](../open-messages.md), as does a receive inside a task, `gather` or `shield`.

**Tests.** In `tests/workflow/test_mail_order.py`, those from `test_random_agents_keep_their_order_after_waits_that_other_work_ended` on.

**Cost.** An agent that makes both receives before the wait, keeps the first in an attribute or a container and never reads it, must cancel it
and drop it, as it must with no wait. The agent's variables are searched for each entry while such a receive stands before another. That was not
measured. This changes what loop rules 3 replay, and leaves rules 1 and 2 as they were.
