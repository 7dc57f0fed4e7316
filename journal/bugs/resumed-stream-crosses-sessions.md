# A resumed stream went on in the next session of its id

**Found by** reading the code, after [streams were tied to one session](reads-cross-to-next-session.md).

**How it showed.** A reader lost its connection, the id was deleted and used again, and the reader came back with `Last-Event-ID: 1`. It got the new session's events from 2 on. A browser's `EventSource` does that by itself, and cannot add a `generation`.

**Cause.** The cursor did not say which session it belonged to.

**The fix that was undone.** On an id that had a tombstone, a stream with no `generation` gave ids of the form `SEQ~GENERATION`, and a bare number got 404. A reader that makes its `Last-Event-ID` from `seq`, as both releases allow, was then told that a live session was not found whenever its id had been used before. A run under random faults hit that three times in four minutes. It needs only a reused id and a broken connection, while the bug also needs a deletion and an opening within the break.

**Weighed.** A generation in every id would protect an `EventSource`, but would break every reader that parses the id as a number.

**It is open.** A reader avoids it by naming the generation in its URL. The test is in `tests/known/`.
