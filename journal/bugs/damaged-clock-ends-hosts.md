# One flipped bit in a member's clock ended every host

**Found by** a tester of the ledger.

**How it showed.** Every host exited with "the ledger holds format 5", and did so at each start if that member was away and never wrote its clock again.

**Cause.** The supervisors' values have no checksum, since older supervisors read them. Their other readers went through `checksums.decode`, and the hosts' reader of clocks had been missed.

**Fix.** `read_clocks` leaves out a reading that cannot be decoded or is not finite. A wrong number is one vote.

**Test.** `test_a_damaged_reading_of_a_members_clock_is_passed_over` in `tests/host/test_wrong_clocks.py`.
