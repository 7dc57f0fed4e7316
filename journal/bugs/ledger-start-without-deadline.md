# An etcd that hung as it started kept the ledger down, or itself out

**Found by** a tester of the ledger.

**How it showed.** After a power cut one of the two chosen members hung, and the healthy third waited for "a majority" that was running. Of five, one frozen member kept a new one from ever joining.

**Cause.** A start had no deadline. A joining etcd asks each peer for its version with no time limit, and a frozen peer's kernel keeps the connection open.

**Fix.** An etcd that does not answer on its peer port is stopped after 10 s and an allowance for its file, doubled each time. One that answers there but does not serve gives way later, in turn, and only if another member could start instead. It keeps its disk, and objects if its log is the newest. A restart would not help the joiner, which would ask the same peer again. So its supervisor shuts down its connections that have lasted 4 s, until it listens.

**What is left.** That last part needs the right to trace a child, as the limit on silent peers does.

**Cost.** None. **Tests:** `test_a_start_that_hangs_gives_way_and_keeps_its_disk` and `test_one_of_five_rejoins_past_a_frozen_member`.
