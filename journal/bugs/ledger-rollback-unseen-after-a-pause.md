# A host that was paused across a rollback of all disks carried on

**Found by** a tester of the ledger.

**How it showed.** The host did not exit as promised, and gave a new event a number that it had used before.

**Cause.** It compared only revisions, and the supervisors' own writes soon carry an old ledger past the highest that it saw.

**Fix.** Supervisors mark each term with a random value before their member serves. On each new connection a client checks that the last mark that it read is unchanged, and that no later term began at a revision that it had already seen. The second rule alone misses a rollback past elections, and the first alone misses one within a term.

**Cost.** One small key for each of the last 10,000 terms, and two reads for each connection. **Test:** `test_a_client_that_slept_through_a_rollback_of_all_disks_notices`.
