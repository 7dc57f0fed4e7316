# An older session's message was judged again

**Who found it.** A tester of the fixes to replay.

**How it showed.** A session from 0.5.0 had accepted a message with a date. At its first replay the date had passed, the app's validator refused it, and the agent skipped the message in silence.

**Cause.** Earlier releases recorded no verdicts, and a queued message may truly have been refused.

**Fix.** If the app's own code refuses a client's value in such a step, the session parks at its trial. It goes on only if the journal has a call that was made while handling that refusal. Taking the message as accepted would be right more often, but would hand an agent a message that it had turned down.

**Cost.** A session that did refuse a queued message, and made no call about it, parks once. `stoker upgrade check` lists it, and a resume accepts the refusal.

**Test.** `test_a_message_that_an_earlier_release_may_have_accepted_is_not_dropped` in `tests/workflow/test_saved_values.py`.
