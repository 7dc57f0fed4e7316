# Drains that never ended, or stopped sessions

**Found by** testers of the core and of the operator's tools. None needs more than one fault, and three need none.

| How it showed | Cause | Fix |
|---|---|---|
| The drain of a pool's last instance never reached 0 | Steps that had come back to the host still named the instance | Only steps that are out there count |
| A host that reached only a drained sandbox kept its shards, and their sessions hung | A drained instance counted as reach | It does not |
| A drain stopped all of a session's objects behind its longest call, even after `--undo`, and for ever if that call waited for one of them | New calls were held until the running ones ended, and the wish to leave was recorded as final before anything had been sent | See below |
| Under `up`, a drained sandbox node's name passed to the model node when the app got its first pool | Nodes are numbered by position, and marks outlive them | A start drops the mark of a name that has gained an instance |

A session can leave its sandbox only at a moment when none of its methods runs. Never holding calls back would let a busy session put that off for ever. So it holds them for 2 s, and if some call is still running it lets them go until that call has
ended. Each further hold is twice as long, so overlapping calls of any finite length give way in the end, and a call that never ends costs one hold.

**Cost.** A session whose long calls overlap takes several of their lengths to leave, where it took one.

**Tests.** `tests/host/test_drains.py`, and `test_a_drain_does_not_pass_to_another_node_that_gets_its_name` in `tests/cluster/test_folders.py`.
