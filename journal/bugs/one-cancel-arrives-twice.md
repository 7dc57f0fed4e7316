# One cancel reaches an agent twice

**Who found it.** A tester of the client.

**How it showed.** The answer to `session.cancel()` was lost, or its first copy was late. The retry ended an agent that had gone back to waiting, or the late copy stopped its next turn.

**Cause.** Since [a second cancel counts](second-cancel-is-ignored.md), a copy could not be told from a new request.

**Fix.** The client gives each cancel a request id. Its digest is the fingerprint of the cancel's entry, so both commit together, and the session keeps it with its messages' ids, through restarts. The entry's value would not do, since a restart empties values before the log is compacted.

Plain HTTP must send the header. Taking all cancels in one turn for copies would bring the earlier bug back.

**Cost.** 96 bytes in the session for each cancel.

**Test.** `tests/host/test_repeated_cancels.py`.
