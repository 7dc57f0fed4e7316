# A drain was answered by the wrong cell, and a token gained rights

**Who found it.** A tester of cells.

**How it showed.** A node that had moved to another cell was reported as drained while it took
calls. `stoker token --operator` made the old token of a tenant that was added by command an
operator's.

**Cause.** A cell took a leftover drain as proof that the node was its own. The file's fields and
the ledger's were merged one by one.

**Fix.** A cell that has only the drain asks the others too. A token for a tenant outside the file
is stored with its rights.

**Cost.** One more setting for each such tenant.

**Test.** `tests/cells/test_small_commands.py`.

A `drain` that still waited also reversed `drain --undo`, since it polled with the request that
starts a drain. It now polls with one that changes nothing, and fails once the drain is undone.

The fix for a moved node is partial. It assumed that only the drain is left in the old cell, but the
node stays enrolled there until it is forgotten. `tests/known/test_open_cluster.py` shows that case.
