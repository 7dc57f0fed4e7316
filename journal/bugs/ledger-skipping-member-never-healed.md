# A member whose file claimed too many entries stayed `starting` for ever

**Found by** a tester of the ledger.

**How it showed.** With one bit of etcd's `consistent_index` flipped upwards, the member kept its vote, never served, and logged nothing.

**Cause.** etcd skipped every entry as applied, so the commit that begins a check timed out. The check took that for a lost majority, and tried again without end.

**Fix.** When that commit fails, the supervisor compares statuses. A member that has passed the entries which took a majority to a revision, and is not at that revision, is wrong, and copies the ledger. A count of timeouts was rejected, since it would cost a slow member its disk.

**Cost.** A few status calls after a failed check. **Test:** `test_a_member_whose_file_claims_entries_yet_to_come_copies_the_ledger` in `tests/ledger/test_strays.py`.
