# A session that waits for an answer expires

**Who found it.** A tester who checked clients' histories.

**How it showed.** A session on `ask_user` was closed after `idle_expiry_s`, and the answer got 409.

**Cause.** Expiry looked at timers and unread messages, but not at questions.

**Fix.** A session with an open question is not idle.

**Cost.** A question that nobody answers keeps its session until someone closes it.

**Test.** `test_a_session_that_waits_for_an_answer_does_not_expire` in `tests/host/test_true_answers.py`.
