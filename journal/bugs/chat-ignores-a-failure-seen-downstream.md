# A chat never went on after a failed `add` that the agent handled downstream

**Found by** a tester of values.

**How it showed.** Each turn did `chat.add(lookup())` and `await stoker.emit(chat.ask(...))` in a `try`. One lookup failed, and every later
turn failed with its error.

**Cause.** A chat goes on once the agent has seen the failure, but it looked only at the futures in `add` and at its own calls. Here the
agent saw the failure of the event.

**Fix.** The failures that one failure causes share a count of how often the agent has asked for any of them. The chat goes on once that has
risen. This replaces its list of calls, and its comparison of errors by their text. The list that the loop keeps of unhandled failures looked
like the same thing, but it also drops a failure that was only passed to a cancelled call.

**Test.** `test_a_chat_goes_on_once_the_agent_has_seen_the_failure_downstream` in `tests/workflow/test_ordinary_values.py`.

**Cost.** A change to rules 3.
