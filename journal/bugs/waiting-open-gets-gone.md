# An `open` that waited in line failed when room was made for it

**Found by** a tester of session ids.

**How it showed.** The ledger was nearly full, so an `open` of an id that was never used waited 60 s at the door. The user deleted 1,200 old sessions, as the refusal advises, and the `open` raised `Gone`. The fix in `open-runs-twice.md` had brought this in.

**Cause.** A generation expires after 1,024 deletions in its shard, because the shard can then no longer show that the id was not among them. The client's next try carries a generation from before its pause, and `Gone` is final.

**Fix.** A shard keeps every tombstone for at least five minutes, five times the longest pause at the door. A new owner counts from its takeover. Tombstones have numbered keys in place of the ring, and the commit that adds one deletes those that have expired. The ring of format 2 is read as before, and goes when all of it has expired. The clock decides only when to forget, and forgetting refuses more, never less.

The first fix had the owner watch the ids that it had refused. That was in memory, so a takeover in the same pause still gave `Gone`, and to store it needs a write for each refusal.

The plain fix was to read the generation after the pause. It is wrong, since a stalled copy can run and be deleted during the pause, and the session would then run twice. Renewing every second would have been safe, but costs a request a second for everyone in line.

**Cost.** One more write in a commit that deletes, and the tombstones of five minutes, which stay until the shard's next deletion. **Tests:** `test_an_open_waits_in_line_through_a_takeover_and_many_deletions` in `tests/host/test_generations.py`, and `test_one_pause_at_the_door_outlasts_the_memory_of_deletions` in `tests/client/test_copies.py`.
