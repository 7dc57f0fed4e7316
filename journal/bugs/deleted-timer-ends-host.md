# A deleted session's timer ended the host

**Found by** a tester of sessions.

**How it showed.** A sleeping session was deleted and its id used again. The old alarm rang while the new opening was being committed, an assertion failed, and the host exited.

**Cause.** Deletion left the alarm set, and the alarm woke whichever session had the id. Any exception in the core then ended the process.

**Fix.** Deletion cancels the alarm. One that has already rung passes over a session that is still being opened.

An exception while the core wakes, recovers or advances one session now parks that session, and is logged. It keeps what has committed, and can be resumed. A session whose chunks cannot be decoded ended the host in the same way when its alarm rang or it seemed idle. It now fails only its own requests.

Exceptions while a commit is applied, a message is accepted or steps are dispatched still end the host, on purpose. Memory may then differ from the ledger, so that going on could store or acknowledge something false. So does undecodable data of a working session in a takeover.

Catching exceptions could hide bugs from the tests. So `check_invariants`, which they run after each event, fails if any session was parked this way.

**Cost.** None. **Tests:** the last four in `tests/host/test_generations.py`.
