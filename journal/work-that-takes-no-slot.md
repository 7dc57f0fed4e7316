# Work that takes no slot must not shut the door

Three fault tests had been given `door = 0`, since with the default door they never finished. There were two causes.

- Methods that waited for a lease counted as load, so sessions that needed only tools were refused while every slot was idle. Now, while no sandbox can run methods, they count only against sessions of their own root agent. Not counting them at all would let their backlog grow without a bound. A first try counted the methods that `place` could not place, and failed, since a session that keeps its binding is never placed again.
- A session that began by sleeping held a whole place for 5 s, so nine slots admitted six such sessions in 5 s. The tests' first sessions filled the tenant's space before the last had opened, and those were then rightly refused. Our guess that paused work counted as load was wrong. Now, after n such sessions in a row, a new one counts for 1/(n+1), until one takes a step or ends its first turn. Traffic whose sessions start within 5 s is judged as before. A crowd that sleeps first and then works at once is admitted faster than it was.

The audit's `hard_quota` had likewise been made to restart the hosts, which read `blob_quota_bytes` only at their start. The ledger's members now report it, as they do `quota_bytes`, and the probe passes with running hosts.
