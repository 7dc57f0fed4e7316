# A member that lost its blobs as it ran kept its vote

**Who found it.** The developer who fixed the same for a member that restarts.

**How it showed.** A member whose blob folder was emptied under it went on voting while it copied.

**Cause.** Only a start compared the two folders' counters.

**Fix.** A running member that is still behind two seconds after it has noticed stops its etcd, as soon as the others can spare it, and rejoins as a learner. That also covers one that had to help form a majority.

It keeps its vote while the majority needs it, while another member is joining, and while its blob folder cannot be written. Giving the vote up then could stop the ledger for good, and would save nothing. A vote never counts as a copy: a blob is confirmed by the members that synced it, and a member's lack of one is never taken for an answer.

**Cost.** Such a member copies the ledger too.

**Test.** `tests/ledger/test_majorities.py::test_a_member_that_loses_its_blobs_as_it_runs_gives_up_its_vote`.
