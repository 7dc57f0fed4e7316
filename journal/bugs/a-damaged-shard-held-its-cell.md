# A damaged shard kept its cell from retiring

**Who found it.** The list of known issues.

**How it showed.** `stoker cell retire` waited for ever if one of the cell's shards had a log that could not be decoded.

**Cause.** No binding may outlast a seal, and a shard's sessions give theirs up. We had believed that nobody could tell which sandboxes a damaged shard held. But each binding is a key of its own, whose session's id gives its shard.

**Fix.** The shard's owner revokes those bindings in the ledger, as the deletion of an unreadable session does, and lets the revocations stand for far longer than a lease. The shard then moves byte for byte, with all its blobs. If it is mended later, in either cell, its sessions find their sandboxes gone and take new ones.

**Cost.** The move takes 40 s and twice the lease's grace, if the shard held a sandbox. Nobody can tell which versions of the app its sessions need, so the move does not check that.

**Test.** `tests/cells/test_held_moves.py::test_a_damaged_shard_gives_its_sandboxes_up_and_moves_as_it_is`.
