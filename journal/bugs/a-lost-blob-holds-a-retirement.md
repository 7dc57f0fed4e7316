# A lost blob holds a cell's retirement for ever

**Who found it.** The list of known limits.

**How it showed.** `stoker cell retire` waited without end, and named only a blob.

**Cause.** A shard must not leave without a blob that may come back, and the operator could neither find its session nor delete it.

**Fix.** The warning names the session, which can now be deleted. Moving the shard without the blob was rejected, since the old cell would then delete what a repaired disk could have given back.

A shard whose log cannot be decoded still stays. Its sessions may hold sandboxes, which read only their own cell's revocations, and it needs a restore in any case.

**Cost.** None.

**Test.** `test_a_shard_with_a_lost_blob_moves_once_the_session_that_it_names_is_deleted` in `tests/cells/test_held_moves.py`.
