# After a failed `add`, every call on the chat failed for good

**Found by** a tester who wrote an app as a user would.

**How it showed.** `chat.add(tests())`, then Stop: each later `ask` failed with the old cancellation, and so did `truncate`, which failed the session.

**Cause.** The last `add` stayed a dependency of everything after it.

**Fix.** Only calls and copies depend on an `add`, and only until the agent has seen its source fail, cancelled it, or seen a call fail
because of it. Dropping the dependency at once would let a model answer without the tool's result, unknown to the agent.

**Tests.** `test_a_chat_goes_on_once_the_agent_knows_that_an_add_failed` and `test_a_chat_does_not_go_on_behind_the_agents_back`, in
`tests/workflow/test_doors.py`.

**Cost.** It changes the order of rules 3, and so their digest in `test_replay.py`.

**What the first fix got wrong.** A tester let an `ask` time out before the `add` failed, and the next `ask` was answered without the added
policy. Any call that had been cancelled, or had failed for any reason, counted as having told the agent. Counting only the calls that
failed with the add's own error was not enough: "seen" was read from asyncio's `_log_traceback`, which the search for unhandled failures
also clears. A future now records that its outcome was asked for. A copy of such a chat also failed for good, as its first edit depended
on the `add`. It now shares the chat's pending additions. The digest of rules 3 changed again. The tests are the last two in
`tests/workflow/test_ordinary_values.py`.
