# An unread message was swallowed

**Who found it.** A tester of agents and replay.

**How it showed.** A confirmed message reached no code, and the session did not park. It was the argument of a call that never started, or a `null` that a task passed on.

**Cause.** A call that failed while its arguments were filled in counted as started. A task's result of `None` counted as holding no message.

**Fix.** Only a call that the host was given has read its arguments. A task passes a message on if its result holds the message, even a `null`.

**Cost.** A session now parks in these cases, as it does for any other forgotten receive.

**Test.** `test_a_call_that_never_starts_has_not_read_its_message` in `tests/workflow/test_read_messages.py`.
