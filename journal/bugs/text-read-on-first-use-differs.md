# Text that was read from a file on first use differed after a restore

**Found by** a tester of stateful objects.

**How it showed.** An object's terms changed between two calls, because the file had changed and the object had moved.

**Cause.** All such text was left out in case it was a secret.

**Fix.** It is saved if it is three or more plain words, with no setting and nothing like a code among them, and neither its variable nor a constant of its function is named like a secret.

**Rejected.** A digest, and a refusal if the text differs, would stop every live object for good after an ordinary edit of a prompt or a configuration.

**Cost.** A live object keeps its old prompt after the file changes. A passphrase of plain words under names that do not say so reaches the ledger. Other text is still read again (`objects-before-state-was-self.md`).

**Test:** `test_words_that_are_read_on_first_use_stay_the_same_and_a_secret_is_read_again` in `tests/workflow/test_inside_resources.py`.
