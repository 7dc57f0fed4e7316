# The page, `status` and `show` named false causes

**Found by** a tester who used the page in a real browser.

**How it showed, and why.**

- Any time that a timeline did not explain was put down to "a takeover" or "a slow network". The true causes were a cancelled sleep (left out as if it were a timeout), a close (the turn ended at its last commit), a restart (no dependency leads across one), and a wait on the host for a slot (not recorded).
- A timeout around a hung tool was "3.0 s in 1 call of sleep", since the next call depends on the timer.
- A queued call showed no wait until it had ended, and the slices that warmed a lost context counted as queueing.
- A parked agent's finished call was "pending", because a span was filled in only when the agent had had the entry.
- Nothing counted failures. A drained and removed node was missed for ever.
- The page ignored `complete: false`, cut a list without a word, kept an event by its number alone, and left the last view up while the next loaded.

**Fix.** What the host knows is now recorded: how long a step was unsent, when its instance last listed it as queued, and how long its prompt was warmed. A timer that ends together with another call, when one of the two is cancelled, is a timeout and leaves the path. Where no dependency is on record, the call before stands in. What is still unexplained is called unrecorded. A warning names failures when over a tenth of the sessions that ended have failed.

**Wrong guesses.** I first meant to add the wait for a slot to `gated_s`, but the governor steers by that. The old test of a queued call never queued one: the door had held its sessions back.

A tester then found that a first prompt, which is also sent in slices, was said to be one that the cache "no longer" held. The sentence no longer claims that it ever did.

**Cost.** A node's answer to each `Sync` also lists its queued keys, and each stored step has one more number. Neither was measured alone. The figures for a warmed context were checked on a controller and an account, not against a real engine.

**Tests.** `tests/page/test_truth.py`, `tests/observe/test_account.py` and `tests/control/test_controller.py`.
