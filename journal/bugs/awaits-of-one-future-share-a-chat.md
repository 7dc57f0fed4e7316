# Every await of one future gave the same chat

**Who found it.** A tester of agents and replay.

**How it showed.** Two tasks awaited a child's result that held a chat, and saw each other's questions.

**Cause.** Values with chats were never copied, since the only way to read one again gave a chat that could not be used.

**Fix.** A future has one reader for its consumers' arguments, and another for the agent.

**Cost.** Each further `await` makes a new chat.

**Test.** `test_each_await_of_a_result_that_holds_a_chat_gives_a_copy` in `tests/workflow/test_chat_views.py`.
