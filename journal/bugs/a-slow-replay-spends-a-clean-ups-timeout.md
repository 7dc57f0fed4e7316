# A slow replay spent a clean-up's timeout

**Who found it.** A tester of the core.

**How it showed.** An idle session whose replay took 6 s was cancelled. Its `finally` gave a tool 3 s, the tool never ran, and the session failed with `TimeoutError`.

**Cause.** The cancel was dated after 1 s of the replay, and an agent's clock is that of its records.

**Fix.** A cancel waits while the host's replays advance, as a close does.

**Cost.** Its answer can take 20 s longer. A replay that outlasts that, or stands still for 0.4 s, can still spend the timeout.

**Test.** `test_a_cancel_is_dated_after_the_replay_that_it_waits_for` in `tests/host/test_long_replays.py`.
