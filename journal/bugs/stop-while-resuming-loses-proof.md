# A stop in the midst of resuming threw the proof away

**Found by** a tester of the ledger, in a sweep of random faults.

**How it showed.** With one of three away, another got SIGTERM just as it was resuming on its proof. Started again, it waited for the third, and nothing committed.

**Cause.** A proof is spent before etcd is launched, and the next is made only after etcd has been seen off. A stop could interrupt either step.

**Fix.** The supervisor lets such a step end before it stops. An etcd that it was launching is then stopped in the usual way, which makes a new proof.

**What was rejected.** Keeping the old digest until etcd has been launched. By the time the supervisor notices the stop, that etcd may have confirmed writes, and the digest would vouch for an image from before them.

**Cost.** Such a stop can take up to 4 s longer. After that it goes ahead without a proof.

**Test:** `test_a_stop_in_the_midst_of_resuming_keeps_the_proof` in `tests/ledger/test_evidence.py`.
