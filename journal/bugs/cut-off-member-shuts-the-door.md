# A follower that was cut off kept an emptied ledger nearly full

**Found by** a tester of the ledger.

**How it showed.** The operator deleted the large sessions, as the error advised. The majority then held 0.1 MB, and every new session still got 429.

**Cause.** Hosts took the largest size that any member reported, and a member reports its size with or without a leader.

**Fix.** Only a member that hears a leader of the newest term counts. With none, the last figures stand.

**Tests.** `test_a_member_that_is_cut_off_with_an_old_size_shuts_nobody_out` in `tests/host/test_ledger_space.py`, and the last test of `tests/ledger/test_strays.py`.
