# A late write could lower a member's recorded position

**Found by** a code review. It was not seen on a cluster.

**Cause.** The position, by which an old disk is recognised after a barrier, was written with no guard. A write that timed out could land after a later one.

**Fix.** It is a compare-and-swap that only raises the mark.

**Cost.** None. **Test:** `test_a_late_record_does_not_lower_a_members_mark`.
