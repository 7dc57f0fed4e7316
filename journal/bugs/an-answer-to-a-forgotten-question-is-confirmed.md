# An answer to a forgotten question is confirmed

**Who found it.** A tester who followed up suspected bugs.

**How it showed.** After a restore, an answer got 200 because another question with its number had got the same answer.

**Cause.** The question's time was compared only while its event was held.

**Fix.** An answer's digest covers that time.

**Cost.** Answers from before format 5 are still compared by value alone.

**Test.** `test_an_answer_needs_its_own_question_even_once_that_is_dropped` in `tests/host/test_true_answers.py`.
