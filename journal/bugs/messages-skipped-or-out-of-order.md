# Messages were skipped, read out of order, or not seen

**Found by** a tester who compared rules 3 with rules 2, and a tester who checked a record of clients' requests.

| How it showed | Cause | Fix |
|---|---|---|
| After a timed-out `asyncio.wait`, a cancelled receive kept its message, and the next receive skipped it | Any variable that led to a receive kept its message, though the code would never read that variable again | A variable counts only while it is live (`replay/frames.py`). An agent that cancels its futures and then reads those in `done` still gets them |
| `wait_for(shield(receive()), 5)` or `done()` gave message 2 before message 1 | These are served in mid-step, while message 1 was still with a receive that had been given up on in that step | In mid-step a receive passes an unread message, or an older receive, only if both were there at the last search. Otherwise it is served after the next one |
| A `gather` of receives stayed pending after one timed `wait` | It got no message until it was awaited again | It is served when no other receive waits. Its message comes back once the code cannot read it |
| `if not stop.cancel()` never saw a message | `cancel` always succeeded | If the code tests or assigns its result, it is a question like `done()` |
| A timeline showed a call as following a receive that was still out (found by the random agents of `test_replay.py`) | The receive had got the message of a cancelled one, and its number now stood for a later receive's wait | That link is dropped |

**Weighed: eager delivery.** Each message would go at once to the oldest receive. That needs the same tracking of who has read what, and the same search to take a message back, so it deletes only the polling. It would also make `r.cancel(); await gather(r, return_exceptions=True)` lose a message that had come. For that reason a `cancel()` whose result is thrown away still succeeds.

**What I got wrong.** I first let a check pass any message that was held at the last search. The random agents showed that the variable can die in the very step of the check. They then showed the same for an older receive with no message yet. A search in mid-step is no way out, since a running frame's stack cannot be seen. A review then found three holes in the rule on live variables: `first, await receive()` has `first` on the stack though its variable is dead, `super()` reads `self` without loading it, and `_ = r.cancel()` counted as a question. A tester found that a method named `exec` kept every variable alive, as did a later `r.cancel()`.

**Tests.** `tests/workflow/test_mail_order.py`. Its random agents give up on receives in 14 ways and read in 11, and must read every message in order. Those that give up on none do the same under rules 2. 18,000 further programs were run once, on Python 3.11, 3.12 and 3.14. `test_like_asyncio.py` compares with plain asyncio and a queue.

**Limits.** A receive that the code can still read keeps its message, as under asyncio. If the agent then never reads it, that message comes after later ones. `tests/known/test_replay_loop.py` shows that. I tried taking it back as soon as the receive is given up on. That closes this, but an agent that held `name` and `city` across a failed `gather` then read them swapped. To take it back only for a receive that is made later has the same fault if the agent asks "retry?" first. Both programs work under rules 2, and which branch an agent will take cannot be known.

**Cost.** A check that is made in the same step as its receive can say "not yet" of a message that is queued in the agent.
