# A mark in a queue that was picked by index parked its session

**Who found it.** The tester who checked the last record, by reading the last fixes. It was a regression from 0.5.0.

**How it showed.** A task ran `queues["out"].put_nowait({"type": "done"})`, and the agent then restarted with that mark queued. All three sessions parked, though no message was in the queue.

**Cause.** A subscript in a `put` is taken for a choice that a message may have made. The rule looked at the whole call, and so also at the subscript that picks the queue.

**Fix.** Only what follows the method's name counts.

**Cost.** A queue that a message picks, and that gets a plain mark, does not park a restart. This rule judges by the shape of the code, and it needed four corrections in a day. Knowing for certain would need each value's origin to be tracked.

**Test.** `test_a_mark_that_is_written_out_is_no_message` in `tests/workflow/test_own_queues.py`.
