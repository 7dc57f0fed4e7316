# A restore brought back tokens that had been revoked

**Who found it.** The list of known limits.

**How it showed.** A token was revoked after a backup. After a restore it worked again.

**Cause.** The only record of the revocation was in the ledger that the restore replaced. We had argued that no fix was possible, since a restore has only the backup. But the hosts saw the revocation too, and the manual's restore keeps their folders.

**Fix.** Each host notes the settings of tokens and promotions on its own disk. Before it serves, it writes to the ledger each one that is later than the ledger's and ends a right that the ledger gives. That also covers a forced start. The note names the data by a digest of its secret for tickets, so it never touches another cluster's backup.

A replaced token gives way to its successor, since merely ending it would lock out an operator who had renewed their own. A tenant that was added after the backup does not return, since its token would come without its budgets and its `private_cache`.

My first note simply followed the ledger, and a tester made it forget a revocation by restoring an older backup first. It now keeps the later entry, unless that was a change which [did not stand](../tokens-at-use.md).

A restore where no host has its folder, such as `stoker up --restore`, still has only the backup. That was [fixed later](a-restore-with-no-proof-revived-tokens.md).

**Cost.** A host reads the settings once more at its start, and writes a small file when a token changes. A host with no note serves the backup's tokens until one with a note has started.

**Test.** `tests/cluster/test_restored_tokens.py`. On real processes the revoked token got 200 before the fix, and 401 after it.
