# A timeline names a race's loser

**Who found it.** A tester of tenants and clients.

**How it showed.** An agent returned with the winner of a race. The critical path had only the loser, which had run on.

**Cause.** The end's cause was the last outcome that the run had, since the host did not know when the function had returned.

**Fix.** Each step now reports whether the function has its result. The end's cause is the outcome at which it did, or a call that it made from then on. Which of several open calls a task awaits is still a guess.

**Cost.** One flag in each report from a worker. Nothing more is stored.

**Test.** `test_the_winner_of_a_race_is_on_the_path_when_the_loser_outlasts_the_return` in `tests/page/test_history.py`.
