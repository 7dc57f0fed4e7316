# An `open` that waited in line failed when room was made for it

**Found by** a tester of session ids.

**How it showed.** The ledger was nearly full, so an `open` of an id that was never used waited 60 s at the door. The user deleted 1,200 old sessions, as the refusal advises, and the `open` raised `Gone`. The fix in `bug-open-runs-twice.md` had brought this in.

**Cause.** A generation expires after 1,024 deletions in its shard, because the shard can then no longer show that the id was not among them. The client's next try carries a generation from before its pause, and `Gone` is final.

**Fix.** When the door refuses an id, its shard starts to watch it: it notes from which count on it knows all of that id's deletions, and drops the note if a tombstone that names the id is forgotten. So other ids' deletions no longer expire its generations, and nothing opens that could have run before. The client and the stored data are unchanged.

The plain fix was to read the generation after the pause. It is wrong, since a stalled copy can run and be deleted during the pause, and the session would then run twice. Renewing every second would have been safe, but costs a request a second for everyone in line.

**What is left.** The note is in memory, for the last 16,384 refused ids of a shard. If the shard changes hosts and has 1,024 deletions within one pause, the `open` still raises `Gone`. That is in `tests/known/test_sessions.py`.

**Cost.** One entry of a dictionary for each refused id. **Test:** `test_one_pause_at_the_door_outlasts_the_memory_of_deletions` in `tests/client/test_copies.py`.
