# A move restarted a method for ever

**Who found it.** A tester of cells.

**How it showed.** A method with a clean-up of 1.1 s started 37 times in 90 s, and its shard never
moved.

**Cause.** Each round waited 1 s for the sandbox, and then let the shard bind again.

**Fix.** A shard takes no new sandbox for as long as each pass still tries to seal it.

**Cost.** Objects in that shard wait for its slowest clean-up.

**Test.** `tests/cells/test_held_moves.py`.
