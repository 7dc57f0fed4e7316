# A deploy failed sessions for good after a clean check

**Who found it.** A tester of upgrades.

**How it showed.** New code raised as soon as a session was replayed. The session failed as its host started, and no rollback brought it back. `stoker upgrade check` missed it if the session was working or had just had a turn, or if the failure waited behind a `finally`. It also never opened an object that only children had called.

**Cause.** A journal has only the calls that have ended, so such a replay matches it. The check and the status warning each had a partial test of their own, and hosts had none.

**Fix.** A session stores a digest of the code that last ran it. At the end of each journal, one function judges the replay for hosts, the warning and the check. It parks a failure under other code, a waiting session that ends, and a waiting session that starts work under other code. A resume accepts the outcome. Parking every replay that fails would be wrong, since a sound failure is replayed after a crash too. The first design stored this park as a halt, but then a mended data file would have needed a resume.

**Cost.** Each session writes one small record when it first wakes under new code. A sound failure that a deploy interrupts parks until it is resumed. A failure behind a `finally` is still missed unless the session's row says that it waits.

**Test.** `tests/host/test_changed_code.py`.
