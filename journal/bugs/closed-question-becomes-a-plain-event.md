# A closed question became a plain event

**Who found it.** A tester of agents and replay.

**How it showed.** A client that read late took a withdrawn question's text for the agent's reply.

**Cause.** Only open questions kept their schemas.

**Fix.** A history keeps each question's schema for as long as its event, and the event says whether it is `closed`.

**Cost.** Schemas count towards a session's size. A client that answers every question in a stream must skip the closed ones. Questions from before the upgrade may still read as plain events.

**Test.** `test_a_closed_question_is_still_a_question` in `tests/host/test_exact_replays.py`.
