# A replay was not flagged

**Who found it.** A tester of agents and replay.

**How it showed.** An idle agent with an empty journal ran a guarded line twice.

**Cause.** `replaying` was set only for a journal with entries, or a takeover.

**Fix.** It is set whenever a session wakes, and for each child that a replay calls.

**Cost.** None.

**Test.** `test_the_replay_of_an_empty_journal_is_flagged` in `tests/host/test_exact_replays.py`.
