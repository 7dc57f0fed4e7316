# A call that needed an answer was dropped at a return

**Who found it.** A tester of agents and replay.

**How it showed.** `refund(stoker.ask_user(...))` never ran if the agent returned first, and the session was `done`.

**Cause.** A return withdrew every question, and the calls that failed because of that counted as handled.

**Fix.** A question stays open while a call or the restart needs its answer, since the manual says that Stoker waits for running calls. Failing the agent was the other choice, but at a restart that would end a long-lived session.

**Cost.** Such a session now waits for its user.

**Test.** `test_a_question_stays_open_after_a_return_if_its_answer_is_needed` in `tests/workflow/test_cancelled_waits.py`.
