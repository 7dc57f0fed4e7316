# Open: three faults of lending messages lazily

A tester who compared rules 3 with rules 2 found them, and `tests/known/test_replay_loop.py` shows them. No fix was run for any of them.

| Fault | Cause | Why it is still open |
|---|---|---|
| A receive that is cancelled after a timed-out or failed `asyncio.wait` keeps its message while a variable leads to it. Rules 2 skips the message too | The `wait` has reported it as done | To undo that would break an agent that cancels all its futures and then reads those in `done` |
| A `gather` of receives that had one timed `wait` never becomes `done()`, and `cancel()` of a receive is true although its message has come | A message is lent only to a receive that is wanted at that instant | To lend to a forsaken `gather` would starve later receives |
| A `gather` of receives takes time with the square of their number | From reading: each message has every open receive reviewed | It needs a review of only the receives whose waiters have changed |

The next design to try is eager delivery. Each message goes at once to the oldest open receive, as under rules 2. It is taken back only when the receive is cancelled unread, when nothing leads to it, or when the run ends. The search for unreachable receives runs only when a later receive would otherwise block. That should end the last two faults, and needs none of the polling. Write a seeded comparison with rules 2 first.
