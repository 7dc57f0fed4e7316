# A host that had just started stored what a pause had held back

**Found by** the developer of the fix in `agents-results-ignore-the-pause.md`, while trying it with restarts on real processes.

**How it showed.** A tenant was paused at 73% with 55 results of 1 MB waiting. One member of the ledger was stalled, and both hosts were restarted. The ledger went to 86% and 83% in two runs. With no member stalled it was at 74%.

**Cause.** A host knows of no pause until it has read the ledger's health, and a stalled member makes that take a second. The host took its shards sooner, and their sessions were replayed and stored what they had.

**Fix.** A host takes no shard until it has read each ledger's health and usage once. It waits at most 3 s, so that a ledger that is down does not stop the shards of the others. The same run now ends at 74%.

**Test.** `tests/host/test_held_for_space.py::test_a_host_that_is_slow_to_learn_of_a_pause_stores_nothing_meanwhile`. It uses events, since the holding of agents' results was undone after the runs above.

**Cost.** A host that starts takes its shards up to 1 s later beside a stalled member, and up to 3 s later while one of several ledgers is down.
