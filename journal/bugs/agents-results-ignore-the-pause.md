# Agents' results are stored in spite of a pause for space

Two fixes were undone, as told here. The third, which stands, is in [work-in-a-pause.md](../work-in-a-pause.md).

**Found by** a tester of the operator's tools, on real processes and with no fault.

**How it showed.** With a quota of 64 MiB, 120 sessions slept and then returned 1 MB each. The pause at 75% did not stop them. The ledger reached 135%, and another tenant had 41 of 70 messages refused.

**Cause.** A pause holds calls and their results, but nothing checks the end of an agent. The same goes for a restart's arguments and for a child's result.

**First attempt.** An end of over 4 KB waited in the host's memory until there was room. The tester's script then stayed at 73%, and no message of the other tenant was refused. But it broke ordinary programs: see `held-ends-make-a-pause-permanent.md`, `held-ends-time-out.md` and `held-ends-spend-the-room-for-clean-up.md`.

**Second attempt.** An end also passed if it was no larger than its agent's journal. In the simulator that freed the jobs that return or restart with a summary of their own page. It failed where the parent holds the page and waits for a child's 6 KB. The child's end frees nothing, but the parent's end depends on it, so the pause was still permanent. The cancel still hung too.

**Why it was undone.** The host cannot know what an end will let other agents free. The old bug needs results that together take a large part of the quota, while the new ones needed only results of 5 KB. What is left to try is to let ends pass up to a second, higher share for each tenant.

**Test.** `tests/known/test_hosts.py::test_the_results_of_a_paused_tenant_do_not_overfill_the_ledger` is expected to fail. Another attempt must also pass `tests/host/test_ends_in_a_pause.py`.
