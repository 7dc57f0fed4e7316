# A start alone overruled a majority that was still committing

**Who found it.** A tester who followed up the journal's suspicions.

**How it showed.** An unused `force-start --alone` fired when its member started cut off. The other two then discarded their disks, with a confirmed event.

**Cause.** A start alone marks the other members as removed, so their etcds exit when they meet it. Their supervisors let any rescue outrank any earlier history.

**Fix.** The forced member cannot tell a partition from a loss, so the others decide. One whose log grew in the 30 s before its etcd exited notes the rescue on its disk, never copies it, and objects. The rescuer stops once a majority has objected, and the majority carries on with its proofs. One objection is not enough, or a single member that thaws could stop a real rescue.

**Cost.** What the rescuer confirmed alone is no longer served, though its disk is kept. A majority that was stopped when the rescuer appeared still gives way, since that is what a real rescue looks like.

**Test.** `tests/ledger/test_majorities.py::test_a_majority_that_still_commits_outlasts_a_start_alone`.
