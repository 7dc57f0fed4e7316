# `stoker dev` exited for the key of an unused server

**Who found it.** A tester of the ledger and of cells.

**How it showed.** An app dropped a pool, the variable with its key was unset, and the cluster no longer started.

**Cause.** Unused servers were kept for the gateway, whether or not they could be opened.

**Fix.** One that cannot be opened is left out, with a message.

**Cost.** Its entry leaves the file, so it has to be given again if it is wanted later.

**Test.** `tests/cluster/test_unused_servers.py`.
