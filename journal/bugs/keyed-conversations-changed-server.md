# A gateway conversation changed server if it used keys or left out replies

**Who found it.** A tester of the gateway.

**How it showed.** On idle servers, over half of its turns changed server, and computed their prompts again.

**Cause.** Keyed calls neither read nor wrote the table of homes, and that was searched only before a model's replies.

**Fix.** A gateway session's new chat starts from the table, and each of its calls writes there. The table is also searched at each of the last 32 messages.

**Cost.** One message to the other hosts after a keyed call, as after any other. Keys with no `X-Session-ID` have sessions in any cell, so with several cells such a chat can still move.

**Test.** `test_a_chat_keeps_its_server_whatever_its_keys_and_replies`.

At first a call wrote its home when it was sent. A tester showed that parallel samples of one prompt then piled up on one server, so it does that at its end.
