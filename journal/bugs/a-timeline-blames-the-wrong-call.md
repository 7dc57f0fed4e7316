# A timeline blames the wrong call

**Who found it.** Testers of the page and of `stoker show`.

**How it showed.** The critical path named a background call in place of the one that timed out or was cancelled. It was empty for a turn that a message stopped, and left out open sleeps and questions. An outage counted as a sleep, a queue as an unknown cause, and an idle session's cancellation as part of its last turn.

**Cause.** Spans did not say which call an interruption hit, when a sleep was due, or where a cancelled call had been sent. A session that was not working was taken to have ended its turn.

**Fix.** Spans now record those three, and open sleeps and questions are stored and keep their turn going. The agent's loop still does not report what each task awaits, so a race whose loser outlasts the agent's return stays wrong.

**Cost.** Three more fields in each span.

**Test.** `test_a_turn_that_is_stopped_or_rests` in `tests/page/test_history.py`.
