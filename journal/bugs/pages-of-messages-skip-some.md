# Pages of messages skip some

**Who found it.** A tester who followed up suspected bugs.

**How it showed.** When the agent restarted between two pages, four unread messages were in neither.

**Cause.** A message's number was its position among those still held.

**Fix.** Messages are numbered back from the count that the session has ever got, so no number falls. That needs no stored field.

**Cost.** The first message's `seq` need not be 1. A message that is handed on past a later one that was read can be listed twice.

**Test.** `test_a_restart_between_two_pages_skips_no_message` in `tests/host/test_true_answers.py`.
