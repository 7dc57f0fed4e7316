# Answers push out the ids of messages

**Who found it.** A tester who checked clients' histories.

**How it showed.** After one message and 10,000 answers, a repeat of that message was delivered again.

**Cause.** Both share one table, which was trimmed to 10,000 in all.

**Fix.** The last 10,000 of each are kept. A second table would have needed a migration.

**Cost.** Up to twice as many ids, and a pass over them for each drop of events once there are 10,000.

**Test.** `test_answers_do_not_push_out_the_ids_of_messages` in `tests/host/test_true_answers.py`.
