# A restart dropped the messages in an agent's own queue

**Who found it.** A tester of messages. It was listed as having no fix.

**How it showed.** One task received messages into an `asyncio.Queue`, as the manual suggests. Those that were still there at `stoker.restart` were lost in silence.

**Cause.** A message counted as read once any task had it.

**Fix.** Each task remembers the last message that it read, and `replay/queues.py` notes what such a task puts in a queue. A restart parks if any of that is still there, or if a task was waiting for room. Handing the message on was the other option, but the task may have acknowledged it or put it in two queues, and would do that again.

The first version also parked for an end marker that such a task put as it was cancelled, for a slot that it gave back, and, as a tester found, for a bell and for the work of a later step.

That left out an item that a call had made of the message, such as its translation. Nothing shows what an item was made of, and in the tester's false park the message had gone to a call too. What tells them apart is the queue. So after a call, an item counts if its queue is older than the message, and it is neither a mark nor like the other items that the queue has had. A turn's own list of work is newer, and a pool's slots have been in it before. We first spared only a queue that the task itself had taken from, and a tester's agent parked for a slot that another task had taken, and for an `object()` that marked the end. Sparing every queue that had been stocked, and every enum, then lost that tester's messages. Sparing a member that the function names anywhere lost a vote that it had compared with `Vote.YES`, and still parked for `{"type": "done"}`. So a member, a tuple, a list or a dict is now a mark only if the call that puts it, or the call of its helper, spells all of it out, with no choice among values.

**Cost.** Four methods of `Queue` are wrapped in each process that runs agents. A program that meant to drop such items must now take them out. What a call makes of a message is not followed into a newer queue, or one that has had other items of its class. A message in a list or a variable is ordinary state, which the agent passes to `restart`.

**Test.** `tests/workflow/test_own_queues.py`.
