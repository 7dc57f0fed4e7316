# Witnesses vouched for an old image that was copied over a member's files

**Found by** a tester of the ledger.

**How it showed.** A supervisor was paused, its etcd died, and an old image was copied over its files with their inodes kept. When the supervisor went on, the member resumed beside one that had been cut off, and five confirmed messages were gone.

**Cause.** The digest in a stop's token is read when the supervisor notices the exit, so it was the image's own.

**Wrong guess.** I blamed the supervisor's vouching for itself, and undid that. The same script still lost the messages, through a token left with a witness.

**Fix.** The supervisor asks the kernel five times a second whether etcd lives. A digest counts only if it is complete within 2 s of the last yes. Otherwise the member waits as after a power cut.

**What is left.** A pause, a death and a copy that all fit in those 2 s still pass. Giving no proof for any crash would close that, and would stall the ledger whenever an etcd dies while one of three members is away.

**Cost.** A supervisor that stalls for 2 s around its etcd's exit leaves no proof.

**Test:** `test_a_log_that_lay_unwatched_after_its_etcd_died_proves_nothing` in `tests/ledger/test_evidence.py`.
