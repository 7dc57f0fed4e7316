# A resumed stream went on in the next session of its id

**Found by** reading the code, after [streams were tied to one session](bug-reads-cross-to-next-session.md).

**How it showed.** A reader lost its connection, the id was deleted and used again, and the reader came back with `Last-Event-ID: 1`. It got the new session's events from 2 on. A browser's `EventSource` does that by itself, and cannot add a `generation`.

**Cause.** The cursor did not say which session it belonged to.

**Fix.** On an id that has a tombstone, a stream with no `generation` gives ids of the form `SEQ~GENERATION`. A bare number can then come only from an earlier session, and gets 404.

**Weighed.** A generation in every id would close the gap below too, but would break every reader that parses the id as a number.

**Test.** `test_a_resumed_stream_does_not_go_on_in_the_next_session` in `tests/api/test_stream_generations.py`.

**Cost.** On a reused id, a reader that makes its own `Last-Event-ID` from `seq` must name the generation. Once the tombstone is forgotten, a bare number is accepted again.
