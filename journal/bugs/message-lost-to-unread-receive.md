# A receive that nobody would read took the next message

**Found by** a tester of sessions, a tester of values, and a code review.

**How it showed.** A message was acknowledged and never seen, with no error: after a timeout around `chat.ask(stoker.receive(str))` or
around `shield`, after `gather(receive(), failing())` or `tool(receive(), failing())`, when a held receive resolved before a restart, and
when the message came while a restarting agent's `finally` ran.

**Cause.** The oldest open receive took the next message for good, whether or not anything would look at its future. Only a receive that was
cancelled while its entry was on the way gave one back.

**Fix.** From rules 3 the agent has an inbox (`replay/inbox.py`). The host only fetches the next message into it, and the journal is as
before. When no callback is ready, the oldest message is lent to the oldest receive that something waits for: a task, a callback, a call
that has not failed, or a `gather`, `shield`, `wait`, `as_completed` or `TaskGroup` that is still live. If all of those stop waiting before the
value is read, the message goes back to its place, and the future is pending again. What is left at a restart goes to the next run.
`restart` cancels open receives at once, so a listening task takes nothing during the clean-up.

Sessions of rules 1 and 2 replay as they ran. At their restart they hand on what was taken after the last message that was read, since
no replay depends on that.

| Other rule | Why not |
|---|---|
| Withdraw a receive when its last consumer is cancelled | The review tried it. It closes one of the five ways |
| A receive is dead once nothing reaches it | A variable often still holds one, as after `r = receive(); await failing(); await r` in a `try` |
| Messages go strictly in the order of waiting | `name, age = receive(), receive(); await age` would swap them silently. So receives that are made together keep their order while the agent holds them |
| Only `result()` and `await` count as reading | `while True: await wait([receive()])` would spin for ever on one message. So being told that it has come counts too, unless the same `wait` reports something else |

**What I got wrong.** The first version passed every script, and the random agents then lost messages at once in three more ways:
`gather(shield(receive()), failing())`, a nested `gather`, and `create_task(receive())`. Each wrapper read the message for a `gather` that
then failed. `create_task` now returns a receive as it is. A message that a `shield` or `gather` has copied comes back if the outer one fails
and the agent holds no future that has the copy. The same test then failed on Python 3.13, whose `gather` leaves no callback on a future
that is done, and on 3.14, which adds callbacks of its own. A callback that is not recognised counts as waiting, which is the old behaviour.

A task that runs on after `gather(ask_the_user(), failing())` is the same mistake one level up, but it may also be a listener that is meant
to go on. So it keeps its turn until another receive waits, and then gets none until it is awaited again or nothing else can happen.

**Limits.** A task of the agent's own that gets a message has read it, even if its result is then dropped: its code may have acted on it. A
message that comes back can be read after a later one.

**Tests.** `tests/workflow/test_random_mail.py` (1,200 seeds in the suite; 6,000 were run once), and `test_receives.py`.

**Cost.** CPU time for each entry, driving one agent by hand, one run on a busy machine: a loop of receives and tool calls went from 15 to
27 µs. Plain tool calls are unchanged, at 10 µs. Each entry looks at every open receive, so with 1,000 of them in one `gather` it takes 9 ms.

## What went wrong in the first fix

A tester of the change found two regressions and two gaps. The text above describes the first fix, and this corrects it.

| How it showed | Cause | Fix |
|---|---|---|
| A restart failed the session, or woke a listener as if a message had come | `restart` cancelled receives under tasks that still ran | They stay pending and are not served, and are cancelled after their tasks |
| A message that only a callback had heard of came again after each restart | Three places asked whether it had been read, and only one counted callbacks | One test, `was_read`. Under rules 1 and 2, any callback that hears of a message keeps it from being handed on |
| `gather(wait_for(receive(), 600), failing())` lost a message | The task that `gather` makes for `wait_for` was taken for the agent's own | It is one more relay, like `shield` |
| A `gather` that was given up kept its message, which came late or never | It might have been awaited again | Once no variable leads to it, the message is queued again. The search does not go from a child to its `gather` |

My first version also left the receives of a leftover task's clean-up unserved during a restart, and the random agents hung on 12 of 1,200
seeds. They are served once the sweep has begun. The receive that `create_task` returns also lacked `cancelling` and `uncancel`.
The new tests then showed that Python 3.13's `TaskGroup`, like its `gather`, leaves no callback on a receive whose message is already here,
so that message came again. Both are now told that it is pending.

**Tests.** Those from `test_a_message_that_served_as_a_signal_is_not_handed_to_the_next_run` on, in `tests/workflow/test_receives.py`.

**Cost.** A search of the agent's variables for each entry, while a `gather` that was given up has a message. Not measured.

Both rules were later replaced: see [who is served](receives-served-out-of-order.md) and [who has read a message](who-has-read-a-message.md).
