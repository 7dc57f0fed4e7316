# `cell retire` gave advice that `stoker up` refused, and `cell balance` gave a traceback

**Who found it.** A tester of the operator's tools.

**How it showed.** `stoker up` refused its file once a retired cell's tables had been deleted, as the command advised. `stoker cell balance FILE 0=1e308` ended in a traceback.

**Cause.** `stoker up` lays out every cell that it made for its folder, and the advice was written for clusters of `stoker node`. The capacity overflowed when it was multiplied by the count of shards.

**Fix.** In a folder of `stoker up`, the command says to leave the tables. Letting `up` drop a cell would need it to lay out cells with gaps in their numbers, for no more gain than some idle processes. A capacity may be at most 1e100.

**Cost.** None.

**Test.** `tests/cells/test_commands.py`.
