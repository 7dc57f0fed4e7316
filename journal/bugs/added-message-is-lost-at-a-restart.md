# A message in a chat was lost at a restart

**Who found it.** A tester who followed up other testers' leads.

**How it showed.** `chat.add(stoker.receive())` took a message, and a restart dropped it before any model had seen it.

**Cause.** A chat's edit counted as a call that had started. So did an object's constructor.

**Fix.** Such a message stays unread until a call of that chat or object starts, or the agent reads it. A restart hands it on. If a later message has been read, the session parks instead, since messages keep their order.

**Cost.** None.

**Test.** `test_a_restart_hands_on_a_message_that_only_a_chat_or_an_object_holds` in `tests/workflow/test_read_messages.py`.
