# A member that was passed over held the only good copy of a write

**Found by** a tester of the ledger (the full disk), and a code review (the terms, and the learner's mark).

**How it showed.** After a power cut one disk came back old, and the whole one had 150 MiB free. The old disk and a lagging member started without it.

**Cause.** A member that could not start objected only with its commit mark, which trails what is confirmed. The mark was compared by index alone, so a deposed leader's long tail satisfied it. And a voter killed between its promotion and the removal of its learner's mark counted as a learner.

**Fix.** A member that is only delayed objects with its last entry. A learner or a disk that etcd refuses still objects only with its commit mark, now with its term: its unconfirmed tail would otherwise stop the ledger for good. A marked member whose log has committed its promotion counts as a voter.

**Cost.** The ledger waits for room on a full disk that has the newest log. **Tests:** in `tests/ledger/test_admission.py`, those on members short of space and on a deposed leader; `test_a_voter_whose_learners_mark_outlasted_its_promotion_still_counts`.
