# Calls starved again while one long call that was let ahead ran

**Who found it.** A review of the first fix for starvation.

**How it showed.** Beside a stream of short calls, a second long call waited for all of the first one's run, and then as long again.

**Cause.** Only one call could be let ahead at a time, and only the oldest was asked whether it had room.

**Fix.** A call is let ahead at least every 10 s. While an earlier one runs, a long call may take the place of its own tenant's next long call. It passes other calls only while its tenant's long calls have under two slots, or under half of its share. Sessions take turns.

The first try had only the limit of half a share. The property test failed on all ten of its groups of seeds, since a tenant's own stream of long calls fills that half. The second try failed for a tenant whose share was under one slot.

**Cost.** Long calls can take half of a tenant's share from its short calls. Waits beyond that [were bounded later](queues-that-newer-work-could-starve.md). [The simulated figures](stalled-turns-stood-still.md) include this change.

**Test.** `tests/policy/test_starvation.py`.
