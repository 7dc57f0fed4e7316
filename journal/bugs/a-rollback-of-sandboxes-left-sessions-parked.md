# A rollback of sandboxes alone left sessions parked

**Who found it.** A tester of the fixes to deploys.

**How it showed.** Sandboxes are deployed first. Their new code parked sessions, the operator rolled them back before touching a host, and each session needed a resume.

**Cause.** A halt lapsed only when its host's code changed.

**Fix.** A node's entry has the digest of its sandboxes' code, and a halt for a refused call lapses when the set of those changes. Trying again at every restart of a sandbox would have needed no digest, but would repeat a refused method's effects with no hope of another outcome.

**Cost.** Each host loads its parked sessions twice in a rolling deploy of sandboxes.

**Test.** `test_a_rollback_of_sandboxes_alone_lifts_their_refusal` in `tests/host/test_changed_code.py`.
