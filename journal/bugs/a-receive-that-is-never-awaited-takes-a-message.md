# A receive that was "bound to be read" took a message that nothing read

**Found by** a tester of the fixes for [a wrapped receive](a-wrapped-receive-loses-its-place.md) and for
[`as_completed`](as-completed-swaps-messages.md), on a real cluster. Neither fix had been released.

**How it showed.** An agent raced `stop = receive()` against a job. When the job won, it received an answer and restarted, or went on in a helper
that never returns. Its last line was `return await stop`. The first message went to `stop`, so it came late or was never handled. If `stop` was a
task, the message was lost, as it was when a failure or a timeout skipped the `await`. With `stop = receive(bool)`, every text was refused.
An agent that set a global to a tool on first use replayed differently in a new worker. All of these had worked on 04c8ee3.

The tester also showed that the fixes missed most ways to pass a receive to a call, such as `tool([a])` and `gather(work(), a)`.

**Cause.** The search of the bytecode took every call to return, left out the paths that raise, and looked callees up in the globals.

**What I tried first.** I narrowed the rule to a direct `await` on a straight path, with no branch, no `restart`, no handler in any of the agent's
frames in that task, and nothing read from globals. That mended the plainest swap, but three agents with the receive in a task still missed a message:

| Between the wait and the `await` there is | Handled on 04c8ee3 | Handled with the narrow rule |
|---|---|---|
| a helper that handles one message and restarts | 1 | 2 |
| a helper that handles messages for ever | 1, 2, 3 | 2, 3 |
| a tool that fails, and the parent task gathers that failure and goes on | 1, 2, 3 | 2, 3 |

Any call on the path can do this. A rule that allows no call would serve little more than two adjacent lines, and I did not build it.

**Fix.** Both fixes are undone. One line of them stays, since it mends another bug: `receive.add_done_callback(jobs.cancel)`, where `jobs` is a
`gather`, parked the session, because that callback was taken for the one of `as_completed`.

**Tests.** In `tests/workflow/test_outlasted_receives.py`, those from `test_a_receive_may_cancel_a_gather_by_a_callback` on.

**Cost.** The swaps are [open again](../open-messages.md), with expected failures in `tests/known/test_replay_loop.py`. Loop rules 3 serve receives
as they did on 04c8ee3.
