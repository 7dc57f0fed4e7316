# Streams, polls and old handles went on in the next session of an id

**Found by** testers of sessions and of the record of requests.

**How it showed.** One stream gave the first events of a deleted session, and then the later events and the result of the next, with no gap in `seq`. A waiting `result()` returned another user's answer after its host was paused for 2 s. After 1,024 more deletions, an old handle read the next session's status.

**Cause.** A stream is many requests, and a long poll is sent again when its shard moves. Each went by id alone. A stored row did not say which generation it was of, so it was checked only while a tombstone named the id.

**Fix.** Every status and row has the generation. A row of an earlier format is loaded to learn it. A stream keeps the generation of its first page. A long poll that names none looks first, and then waits for the session that it saw. That happens before polls are shared, since a poll that waits behind another asks again for itself.

A stream that closed on a deletion would have been resumed by a browser with `Last-Event-ID`, in the next session. So it now ends with a `deleted` event, whose id is refused. I considered putting the generation into every event's id, but the id is documented to be `seq`.

**What is left.** A reader whose connection drops before the deletion, and who comes back without the generation, sends a new request for whichever session has the id. The header `Stoker-Generation` gives it the value to name.

**Cost.** One more commit for a long poll that names no generation and has to wait. Rows are format 3, and about 12 bytes longer.

**Tests:** `tests/api/test_stream_generations.py`; `test_a_long_poll_stays_with_its_session` and `test_a_session_out_of_memory_is_not_taken_for_an_earlier_one` in `tests/host/test_generations.py`.
