# A move paused the neighbours of a long retry

**Who found it.** A tester of the ledger and of cells.

**How it showed.** While an object with `on_failure="keep"` retried for 40 s, a move held the tools of another session in its shard for 38 s.

**Cause.** The shard was marked as leaving, and so took no sandboxes, although it could not be sealed until the object was saved.

**Fix.** The exporter skips a shard while an unsaved object holds its sandbox.

**Cost.** A shard that always has some unsaved object does not move. The waiting command names the session.

**Test.** `test_a_shard_keeps_its_sandboxes_while_one_object_is_unsaved` in `tests/cells/test_held_moves.py`.
