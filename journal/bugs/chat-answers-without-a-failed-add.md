# A model answered without a failed `add`

**Who found it.** A tester of agents and replay.

**How it showed.** A chat's call succeeded without the user's words, because a future in the same `add` had been cancelled, or because another copy had seen it fail.

**Cause.** A cancelled future counted as known to the agent, and copies shared one count of looks.

**Fix.** A cancelled future counts as a failed one, and each copy must see the failure itself.

**Cost.** After cancelling such a future on purpose, an agent must truncate the chat or see one call fail.

**Test.** `test_each_copy_fails_once_for_a_failed_add` in `tests/workflow/test_chat_views.py`.
