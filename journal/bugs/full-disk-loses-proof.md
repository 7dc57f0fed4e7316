# A member whose disk had filled did not resume while another was away

**Found by** a tester of the ledger.

**How it showed.** With one of three away, another's disk filled and its etcd exited. Room was made, but it waited for the third, and nothing committed.

**Cause.** The supervisor left its token with a witness, and then could not write its own record of that on the full disk.

**Fix.** It keeps the record in memory too. The token includes the log's digest, so the record vouches for no other disk. It also sets 64 KiB aside before etcd starts, and frees them to write the record, for an operator who stops the supervisor to make room.

**Cost.** The 64 KiB. Another writer may take them first, and the proof then lasts only as long as the supervisor. If the disks of both remaining members fill, neither has a witness.

**Test:** `test_a_member_that_the_majority_needs_resumes_once_its_disk_has_room` in `tests/ledger/test_supervisor.py`.
