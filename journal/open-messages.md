# Open bugs with messages and held failures

This page records earlier attempts. [What is still open](open-agents-and-deploys.md) has a page of its own, which names the tests.

**A receive that was given up on keeps its message while the code could still read it.** The message is not lost. It returns to the queue
when nothing can read it, and goes to the next run after a restart. But later receives skip it until then.

The plain rule is that such a receive gives its message to the next one that is made. That was built, and it closes this case. It breaks
an agent that holds `name` across a failed `gather` and then asks whether to retry, since the name is taken as the answer. That agent works
in plain asyncio and under loop rules 2. Whether it reads `name` depends on the very message that is being assigned, so no rule that decides
at that moment can serve both. A wrong answer is worse than a late one, and the change was undone.
A test pinned that agent until the loop's tests were rewritten. [Two earlier attempts](bugs/messages-skipped-or-out-of-order.md)
failed alike.

**An agent that never ends, and keeps a failed future, is never failed.** An agent may handle a failure however late. One that gathers its
list on a later message is in the same state as one that never will, so failing the second fails the first.
[The options](unhandled-failures.md) are unchanged. The session's status could name a held failure, which needs a new field, and was not
built. The step's timeline shows it.

**A receive can still lose its place after a wait that other work ended.** It is a regression of loop rules 3, and
[partly fixed](bugs/a-finished-wait-swaps-messages.md). Two forms remain.

- A receive that is made after the wait passes it.
- If the wait was for a task, `gather` or `shield` around the receive, or was an `as_completed`, any later receive passes it.

Three rules were built, and each made sound agents skip or lose a message, which is worse than the swap. Under the first, no later receive may pass.
Under the second, none may pass if [every path awaits the receive](bugs/a-wrapped-receive-loses-its-place.md). The third asks for
[a straight path with no handler](bugs/a-receive-that-is-never-awaited-takes-a-message.md). Whether the agent comes back for the receive
can depend on the very message that is being assigned.

**A receive that keeps its place after such a wait can hang its agent.** A tester of that fix found it in 4 of 23 programs: the wait's pending set
still holds the receive, so it takes the message that the agent awaits from another. Loop rules 2 do the same. We kept the fix, since the swap was
a silent wrong answer that those rules did not have.

## A sound message is checked against the wrong receive

A tester of the clients found it. A receive timed out in a `wait` and was not cancelled. The agent then made `name = receive(str)`, worked, and awaited `name` and a `receive(int)`. With "Ann" queued, 41 was refused with a 400, as not text. Nothing is lost, since the message is not acknowledged. `Inbox.fetch` counts the abandoned receive as the taker of the queued message, so it checks the next one against `name`. The previous release gave the same 400. No fix was tried.

**Closed.** A second open receive now parks the session: see [one-open-receive.md](one-open-receive.md).
