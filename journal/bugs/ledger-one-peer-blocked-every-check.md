# One member that could not be hashed kept all three out of use

**Found by** a tester of the ledger. It came in with the check at each start.

**How it showed.** After a power cut, with one bit flipped in one member's note of its last compaction, all three were `starting` for 30 s.

**Cause.** The comparison gave up if any member failed to hash, or hashed from another compacted revision. It always began with the same follower, so the two whole members never compared with each other.

**Fix.** Such a peer is left out. A member still needs a majority that agrees with it. A dispute from which someone was left out is tried again. The odd member stays unchecked until the next compaction makes it comparable.

**Cost.** None. **Test:** `test_a_peer_that_cannot_be_hashed_is_left_out_and_not_vouched_for` in `tests/ledger/test_strays.py`.
