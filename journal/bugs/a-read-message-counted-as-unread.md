# A message that had been read was counted as unread

**Who found it.** A tester of sessions.

**How it showed.** A host was lost soon after a turn. If the next replay parked or stalled before it reached the turn's message, the status counted that message as unread, even after a close.

**Cause.** Only a session's row [held the count](../unread-at-a-stop.md), so any later message was in doubt.

**Fix.** Each event's record, and the timeline's record a second after each turn, says whether all messages have been read. We had thought that this needed a record of its own.

Such a replay also dropped the unhandled failures that the row had listed. They are now kept until the first agent has caught up.

**Cost.** One byte in each of those records. A message that is read with no event is still in doubt until the timeline is stored.

**Test.** `test_a_replay_that_never_reaches_a_message_counts_it_only_if_it_was_unread` and its neighbour in `tests/host/test_loose_ends.py`.
