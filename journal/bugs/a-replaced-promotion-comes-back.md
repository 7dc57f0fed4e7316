# A promotion that `stoker token` replaced comes back

**Who found it.** A tester of the fix that lets `stoker token` outrank earlier commands.

**How it showed.** A tenant was made an operator by command, and then given a plain token in the file. When its table was deleted, it was an operator again.

**Cause.** Hosts overwrote the replaced token in the ledger, but only passed over the replaced promotion.

**Fix.** They overwrite both, from one table of the fields that the command replaces.

**Cost.** None.

**Test.** `test_the_latest_token_counts_whether_the_file_or_a_command_gave_it` in `tests/cells/test_tokens.py`.
