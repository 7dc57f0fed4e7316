# `stoker token` prints a token that does not work

**Who found it.** A tester of the operator's tools.

**How it showed.** For a tenant that had been given a token by `stoker tenant token`, or whose token had been revoked, the new token got 401 after the restart.

**Cause.** A setting from a command always outranked the file's.

**Fix.** `stoker token` writes the time beside the digest, and the file's token and `operator` outrank older entries. A host that has such a file also stores the end of the older token, so deleting the table does not revive it. Its later changes are dated after the file's token, whatever the clocks say.

Two other ways were rejected by argument. The command cannot ask the ledger, which may be stopped. Letting the file win whenever its digest has changed would revive a revoked token on a node with an old file.

**Cost.** The file has one more key, `token_made_at`. A digest that is written by hand has no time, and is outranked as before. If the operator's clock is wrong, a command within that error of `stoker token` can be put in the wrong order.

**Test.** `test_the_latest_token_counts_whether_the_file_or_a_command_gave_it` in `tests/cells/test_tokens.py`.
