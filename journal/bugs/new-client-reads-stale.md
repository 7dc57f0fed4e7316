# A new client could read old values from a damaged follower

**Found by** a tester of the ledger.

**How it showed.** A flipped bit in a guarded value made one follower skip writes. Until its check ended, a process that had just started read from it, and missed them.

**Cause.** A client notices such a member by a revision that is lower than one it has seen, and a new client has seen none.

**Fix.** Before its first call, a client asks every member for its revision, and starts from the second highest. The highest alone could be a damaged member's, and would make all the healthy ones look rewound.

**Cost.** One round of status calls when a process starts, which takes 0.5 s if a member is silent. With only two members answering, the lower one sets the floor, so the check is left to the supervisors.

**Test.** `test_a_new_client_reads_nothing_stale_from_a_damaged_follower` in `tests/ledger/test_strays.py`.
