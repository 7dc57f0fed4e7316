# A damaged member resumed for ever, and never copied the ledger

**Found by** a rerun of the case of the flipped bit. It was a regression of the fix that lets a proof count beside a stalled majority.

**How it showed.** In 25 of 120 runs, always on the first member in the file, the log said about once a second that its data differed,
that etcd was stopped, and that it resumed. It served no client, so no answer was wrong, but the ledger had one copy fewer.

**Cause,** read from the code. A member whose barrier fails once beside a running majority now resumes on its proof. The first member's
first barrier can fail at its own stopped etcd. A run that began on a proof leaves a new one, so the round repeated. I first took the
case's "its supervisor does not answer" for a crash.

**Fix.** A member that is stopped for its data keeps no proof. It is stopped only once the others have shown that they commit without it.

**Test.** `test_a_member_that_is_stopped_for_its_data_has_no_proof_to_resume_on`, and the case again.

**Cost.** If the majority is lost just after such a stop, that member cannot resume on a proof.
