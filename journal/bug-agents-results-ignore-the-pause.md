# Agents' results were stored in spite of a pause for space

**Found by** a tester of the operator's tools, on real processes and with no fault.

**How it showed.** With a quota of 64 MiB, 120 sessions slept and then returned 1 MB each. The pause at 75% did not stop them. The ledger reached 135%, and another tenant had 41 of 70 messages refused.

**Cause.** A pause held calls and their results, but nothing checked the end of an agent. The same held for a restart's arguments and for a child's result.

**Fix.** An end of over 4 KB waits in `Tree.ends` until there is room. The session counts as working, so it is not evicted, and a new owner's replay comes to the same end. Smaller ends pass, since a session that ends frees its journals. The tester's script now stays at 73%, and no message of the other tenant is refused.

A cancel must still end such a session, though its agent has no code left to hear it. If the result fits the 256 KB that a clean-up may store, it is stored. If not, the agent ends as cancelled, as a call does whose large result waits. Nobody had seen that result. A value that the agent returns after it has heard the cancellation is its clean-up's, and waits for room. To store every result on a cancel was rejected, since a tenant could then fill the ledger by cancelling its sessions.

A call's failure is still stored in a pause. Its message and traceback are each cut to 16,000 characters, and only calls in flight can fail.

**Test.** `tests/host/test_held_for_space.py`. It covers results, restarts and children, with takeovers, and `cancel`, `close` and `delete`.

**Cost.** A paused tenant gets its large results later, and they stay in the host's memory until then. Results of up to 4 KB can still take a tenant past its share, by that much for each live agent.
