# A restore names too few of the tokens that it brings back

**Who found it.** A tester of the operator's tools.

**How it showed.** A token from `stoker token` was revoked by command after a backup. The restore made it work again, and did not name its tenant.

**Cause.** The list was made from the ledger's settings alone.

**Fix.** It is made as a node makes its own, from the file with the settings laid over it.

No restore can keep such a token revoked, since the only record of the revocation is in the ledger that was lost.

**Cost.** None.

**Test.** `test_a_backup_spares_the_other_ledgers_and_a_restore_names_tokens` in `tests/cells/test_whole_backups.py`.
