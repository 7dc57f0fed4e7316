# Running agents were held at short steps

**Who found it.** A tester of overload.

**How it showed.** Four tenants each wanted more than the cache held. Several percent of their short model calls waited for up to minutes, though every fourth step was a long build.

**Cause.** Once the caches thrashed, any step of a tenant beyond its share was held.

**Fix.** A running agent is not held at a short step for that reason if a tenth of its kind's steps are long. It waits at one of those. The first try read the turn's table, which is empty for the first turns of a kind, so the host's own tally is used.

**Cost.** An agent keeps its context for a few more steps. A kind with hardly any long steps is held as before. [The simulated figures](stalled-turns-stood-still.md) include this change.

**Test.** `tests/policy/test_concurrency.py`.
