# Finding the sessions that a deploy has broken

**The problem.** After a breaking deploy `stoker status` said "No warnings", because a waiting session is replayed only when its user writes.

**Before the deploy**, `stoker upgrade check` now takes a cluster's file, and reads the ledger as a backup does. Fetching histories through the API would need only a token, but it would pull every session through the hosts that serve users.

**After it**, each host replays its waiting sessions. My first plan was simply to wake them, so that the broken ones would park and show in the existing warning. That is dangerous. New code that raises just after the journal's last entry does not stray: it fails the session, for good. Waking would turn a deploy that can be rolled back into the loss of every idle session. So the replay is a dry one, which the core never hears of, and the test asserts that nothing stored changes. The same thought showed that the command missed such sessions too, and it now lists them.

**When to check** had two options. A digest of the release in each row would skip sessions that this code has already run. But it costs a write for each session after each deploy, and it misses data files, libraries and the environment. So a host checks each session of a shard that it takes, and the cost is bounded instead: a quarter of its time for the first 100, a hundredth afterwards, and none during a takeover. A deploy that breaks 5% of sessions shows among one host's first 100 with a probability of 99.4%.
