# A session could not be deleted while its large value had no room

**Who found it.** The developer who moved large values to blobs.

**How it showed.** With the blob disks full, the sessions that were filling them were the ones that could not be deleted.

**Cause.** A deletion first closes the session, and that record commits after the value.

**Fix.** A value that a deletion waits for may use the disks' reserve, as a compaction does. A tenant's large values now take turns for each try, so that one with no room holds up no other.

**What did not work.** Committing the record without its value would show readers an empty message or event if the host died before the deletion.

**Cost.** A value that waits is held in memory in its compressed form too. Closing alone still waits, since it frees nothing and could use up the reserve. So does a deletion while the store is down.

**Test.** `tests/host/test_garbage.py::test_a_session_whose_large_value_has_no_room_can_be_deleted`.
