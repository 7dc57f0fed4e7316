# Members whose etcd had died waited for witnesses that they did not need

**Found by** a code review, which had listed this case as safe.

**How it showed.** With one of three away, the etcd of both others died at once, as under one out-of-memory killer. Both supervisors lived and both disks were whole, and nothing committed. A rescued member that ran alone also stayed down when its etcd died.

**Cause.** The proof of a stop was always left with other *running* members, and there were none.

**A first fix, which was undone.** The proof needs memory that does not go back with the disk, and the supervisor's own will do. It keeps the digest of the log that its etcd left, and resumes if the log is still that one. It hands the proof to witnesses only when it exits itself, so no token is outstanding meanwhile. A start with no majority counts on exactly a majority running, so it takes these proofs back too. Since each now lies with one supervisor, that start needs all of them to answer, as they just did with their reports. A forced start takes back all that it can reach.

**Why it was undone.** A tester of the ledger lost five confirmed messages with it, in two ways, and a stall is the smaller bug.

- The digest was read when the supervisor noticed the exit. An old image that had been copied over the files by then, with the same inodes, was compared with itself. The guard on the log's index used the last poll, which can be a second old.
- During an upgrade, supervisors of format 2 start with no majority and take no proof back. The upgraded one kept its own, and spent it beside an old disk once the freshest member had died.

My wrong guess was that a supervisor which outlives its etcd has seen the log as etcd left it. It has seen only what was there when it looked. The first loss outlived the undoing: `ledger-image-copied-in-place.md` has it.

**Fix.** The first flaw went with that bug's fix. The second came from keeping the proof after the supervisor had reported its member as stopped, which is what lets others form a majority without it. Now a supervisor answers no report from its etcd's exit until it has decided once. If no majority runs and the log is whole, it starts etcd again, which to the others is no more than a pause. Otherwise it passes the proof to witnesses, keeps none, and only then reports. Nothing has to be taken back, so the release of the other supervisors does not matter.

**Cost.** Witnesses get their tokens up to about 2 s later, when a supervisor is silent. One that is killed in that time takes the proof with it. A member that sees a majority running, which then dies before its barrier, still depends on its witnesses.

**Tests:** `test_a_bare_majority_carries_on_when_all_its_etcds_die` and the tests on either side of it in `tests/ledger/test_evidence.py`, and `test_the_only_voter_resumes_when_its_etcd_dies` in `tests/ledger/test_rescue.py`.
