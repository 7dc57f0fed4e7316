# A stopped turn blamed a background call

**How it showed.** A session was cancelled or closed in a sleep or a question, with a call in the background. Its timeline lost the sleep's row, and put the whole time down to the call. A session that was closed on a question after 22 s was listed as 508 ms.

**Cause.** Where nothing recorded what an agent was waiting for, the path ranked its open calls: work first, then the oldest. After a cancel it took the first call that was cancelled, but a sleep's alarm is never cancelled first, so the background call won. The listed length was that of the turn's work, which ends at the question.

**Fix.** There are three parts.

- The host already asked agents what they were *not* waiting for when a timeline was read. An empty answer meant both "everything is awaited" and "I cannot tell". It now asks what they *are* waiting for, so that empty means unknown. It also asks just before a cancel or a close, for at most 20 ms, and the answer is stored on the spans.
- With no answer and several open calls, the path takes none. Each is shown with a `?`, and the sentence says that the awaited one is unknown. An answer stops counting once the agent has made another call.
- The record of a session's end has the length of the turn that it cut short.

**What it costs.** A cancel or a close of an agent with several open calls waits for one round trip to its worker. A planner that is still in a `TaskGroup` gets `?` on each child, where the old guess was usually right, because a group's future does not show what will end it. `gather`, and `asyncio.wait` with nothing in the background, are exact.

**Not built.** Reporting the awaited calls after every step would be exact everywhere, but every step would pay for it.

**Still open.** A timeout, or a parent's cancel, comes with no chance to ask. The path takes the first call that the step cancelled, which is exact if the agent awaited a call directly, and wrong if it was in `asyncio.wait`. The worker would have to report which cancellation came from the task itself. `tests/known/test_open_sessions.py` has the test.

**Tests.** The last three in `tests/page/test_history.py`.
