# One long call stopped a busy gateway session

**Found by** a tester of sessions.

**How it showed.** Beside a call that did not end, a session stopped answering after 8,192 calls or 128 MiB. Its client's leaving did not help.

**Cause.** The agent can shed its history only while no call is under way. To make such a moment it stopped reading messages, and an abort is a message.

**Fix.** Under loop rules 3 the agent always reads. It holds new requests back itself (`gateway/intake.py`), for at most 5 s, and if a call outlasts that it goes on until its history has doubled. Requests that it still holds when it sheds are sent again by their hosts. Not reading had also kept it under the limit on unsettled calls, so that limit is now kept explicitly.

I considered failing or restarting the long call instead. In a session whose calls of a minute always overlap, that would break healthy calls and streams, where a wait costs only time. Child agents cannot take the work over, since only the first agent receives.

**What is left.** At 192 MiB of the session's 256, requests wait until the calls under way end or are aborted. That is in `tests/known/test_sessions.py`.

**Cost.** A session that never falls idle keeps a longer journal, so its takeover is slower. Each notice is encoded once more, to count it.

**Tests:** `test_a_call_that_does_not_end_*`, `test_a_full_session_*` and `test_calls_past_the_most_*` in `tests/gateway/test_busy_sessions.py`.
