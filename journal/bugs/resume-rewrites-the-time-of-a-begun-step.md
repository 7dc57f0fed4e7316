# A resume changed the time of a step that had begun

**Who found it.** A tester of agents and replay.

**How it showed.** A session parked during a large fan-out, and strayed from its journal after every resume.

**Cause.** A step counted as not run until its last piece, although its first calls had committed.

**Fix.** It counts as run from its first piece.

**Cost.** None.

**Test.** `test_a_resume_keeps_the_time_of_a_step_whose_first_calls_were_made` in `tests/host/test_exact_replays.py`.
