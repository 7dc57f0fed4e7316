# A task that had read its message parked the session

**Who found it.** A tester of agents and replay.

**How it showed.** A task used its message and returned `True`. The next receive parked the session.

**Cause.** Any result but `None` was taken for the message.

**Fix.** The result must share a part or some text with the message. Comparing values alone would still park when the message happens to be `true`, so a function that returns only constants never passes a message on.

**Cost.** A task that returns something wholly made from its message, such as its length, has now read it.

**Test.** `test_a_task_that_uses_its_message_has_read_it` in `tests/workflow/test_read_messages.py`.
