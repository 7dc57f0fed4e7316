# A member killed while it received a copy kept the partial file

**Found by** a tester of the ledger, as a lead. It was not seen on a cluster.

**Cause.** etcd receives a copy into a temporary file, which only the same process removes. It can be as large as the ledger. A discarded disk whose deletion was cut short stayed too.

**Fix.** The supervisor deletes both whenever its etcd is stopped, before it looks at the free space.

**Cost.** None. **Test:** `test_what_a_killed_member_left_half_done_is_cleared_away`.
