# Members whose etcd had died waited for witnesses that they did not need

**Found by** a code review, which had listed this case as safe.

**How it showed.** With one of three away, the etcd of both others died at once, as under one out-of-memory killer. Both supervisors lived and both disks were whole, and nothing committed. A rescued member that ran alone also stayed down when its etcd died.

**Cause.** The proof of a stop was always left with other *running* members, and there were none.

**Fix.** The proof needs memory that does not go back with the disk, and the supervisor's own will do. It keeps the digest of the log that its etcd left, and resumes if the log is still that one. It hands the proof to witnesses only when it exits itself, so no token is outstanding meanwhile. A start with no majority counts on exactly a majority running, so it takes these proofs back too. Since each now lies with one supervisor, that start needs all of them to answer, as they just did with their reports. A forced start takes back all that it can reach.

**Cost.** A supervisor that is killed between its etcd's death and the restart takes the proof with it.

**Tests:** `test_a_bare_majority_carries_on_when_all_its_etcds_die` and the next in `tests/ledger/test_evidence.py`, `test_the_only_voter_resumes_when_its_etcd_dies` in `tests/ledger/test_rescue.py`, and the last two in `tests/ledger/test_witnesses.py`.
