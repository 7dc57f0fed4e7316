# A close during a replay miscounts messages

**Who found it.** A tester who checked clients' histories.

**How it showed.** Sessions that were closed just after a takeover ended with a read message counted as unread, or lost an unread message and an unhandled failure.

**Cause.** Only the replay knows those counts, and `close` did not wait for it.

**Fix.** `close` waits for a replay that is under way, as a message does.

**Cost.** It can take 20 s. After that it closes with the estimate, so that a session can always be closed.

**Test.** `test_a_close_during_a_replay_keeps_the_true_count` in `tests/host/test_true_answers.py`.
