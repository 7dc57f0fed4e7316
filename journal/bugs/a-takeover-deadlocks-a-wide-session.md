# A takeover deadlocked a wide session

**Who found it.** A tester of the core.

**How it showed.** A session with 20,000 waiting calls and a few results of 3 MB started no step after its host was killed or drained. Every slot was idle, and nothing warned.

**Cause.** A host launches no agent while 10,000 of a session's calls wait, and that held back replays too. So the large results stayed uncommitted. A sandbox starts no step of a session that has over 2 MiB uncommitted, so the 10,000 never drained.

**Fix.** Agents are not held back while a result waits for a replay.

**Cost.** During such a replay, a session can have more calls waiting than the limit means it to.

**Test.** `test_a_crowded_session_replays_the_agents_whose_results_wait` in `tests/host/test_long_replays.py`.
