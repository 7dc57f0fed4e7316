# With two ledgers, a backup and a fresh restore did not check the second

**Found by** a tester of the operator's tools.

**How it showed.** A file that named a trial copy's second ledger gave a backup that said "Saved", and that mixed two clusters' sessions. And when the second ledger came up empty between a restore and the first node's start, the
host stamped it, and a third of the sessions were 404.

**Cause.** The backup compared shapes and not identities. The check for an empty ledger took "some node has enrolled" as the sign of a cluster with data, and a restore clears the directory.

**Fix.** The backup compares identities. An identity on the first ledger is the sign, since it is written only after every ledger has its shape. It must be read *before* the others: read after them, a node that is founding the cluster at that moment
makes a sound one look half empty.

**Cost.** One more read at a node's start. **Tests:** the last two in `tests/cluster/test_identity.py`.
