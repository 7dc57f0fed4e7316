# A chat was asked without a document whose `add` had failed

**Found by** a tester of values. Under rules 2 the `ask` failed, and so did every later one.

**How it showed.** `chat.add(fetch())` failed, and `ask("Is the patch above safe?")` got an answer about no patch.

**Cause.** To let a chat recover, a failed `add` stopped counting once the agent had looked at that failure, or at any with the same cause. A `gather` that nobody had awaited counted as looking, and so did another task.

**Fix.** Only a look at one of the chat's own calls counts. So the first call after a failed `add` always fails, and the chat goes on once that has been seen.

**Cost.** An agent that has already handled the source's failure still has one call fail. The test of recovery now expects that.

**Test.** `test_a_chat_is_not_asked_without_an_add_whose_failure_only_a_gather_has_seen` in `tests/workflow/test_ordinary_values.py`.
