# The engine was told to continue the user's message

**Who found it.** A tester of the gateway.

**How it showed.** It happened when the last message was an empty one from the assistant.

**Cause.** That message was dropped, but still decided `continue_final_message`.

**Fix.** The translated chat must end with the assistant too.

**Cost.** None.

**Test.** `test_only_the_assistants_message_is_continued` in tests/gateway/test_exactness.py.
