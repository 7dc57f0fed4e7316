# An answer was not billed if its host ended while the ledger was slow

**How it showed.** A request with no key must be answered without a ledger, so its answer [waited only 0.1 s for its bill](a-killed-host-lost-its-last-bill.md). After that the counts were only in the host's memory.

**Fix.** An answer whose bill has not landed waits for the host's disk instead. The file has the unsent bills and the receipt that the ledger held before them. Calls that end during one write share the next, and the file is not touched while the ledger keeps up.

**Billing once.** The ledger already keeps, for each host, a receipt that names its last bill. The next process reads it before it serves:

| The receipt is | So |
|---|---|
| The one in the file | No bill has landed, and all are sent |
| One of the file's bills | Those after it are sent |
| Anything else | A later bill has landed, so the file is out of date, and nothing is sent |

The third row is why the file is never deleted, and why an old copy of a disk bills nothing twice. My first plan sent everything unless the receipt named one of the file's bills, which would have billed an old disk twice. Counts that are not yet a bill are saved under the key that the next bill will have. If the dead process's own copy of that bill lands late, it has those counts too, and the receipt keeps out the second copy.

**What is left.** The counts are lost if the ledger is away and the host's disk fails, is full, or takes over 2 s, or if that host never starts again. Copying them to other hosts would cover that, but a host that is cut off from the ledger is often cut off from them too.

**Test.** `test_answers_beside_a_lost_ledger_are_billed_once_though_their_host_dies` in the simulator, and the last test of `tests/cluster/test_last_bill.py` on a real process.
