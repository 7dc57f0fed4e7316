# One passing error rewrote a chat, and then other sessions' chats

**Found by** a tester of the model adapters, and a code review.

**How it showed.** After one 500 or 504, an earlier call's arguments were replaced, a field was dropped or messages were merged, and the answer to that was committed. The merge then held for every session, the gateway's too. One repair also made all the others. An empty reply had no repair, and failed each later call of its chat.

**Cause.** Any error with a status counted as a refusal of the messages, and the success of the changed request counted as proof. Any retry succeeds after a passing fault.

**Fix.** A chat is repaired after a 400 or 422, or after two 500s that name the fault, and one kind of repair is made at a time. The answer is held while the unchanged chat is sent once more, and is committed only if that is refused again. Nothing about messages is remembered for other calls. A gateway client's messages are never merged.

**Test.** `tests/engines/test_repairs.py`, and `test_a_clients_messages_are_not_joined_for_a_template`.

**Cost.** A chat that needs a repair costs two refused requests for each call, or three with 500s. On a template whose roles must alternate, that was once for each server.

**Wrong guesses and limits.** "Repair after the same failure twice" was the first plan. An outage that lasts two requests defeats it, and so does any fixed count. The check afterwards holds for an outage of any length. Faults that come, go for exactly one request and come back, in words that name the chat's flaw, still pass it.
