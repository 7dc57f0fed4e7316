# Noticing a host that has ended

**The problem.** A killed host was waited for as long as a silent one, which is 1 s. That was most of a small takeover. But the kernel closes a dead process's port, and its peers learn that at their next dial.

**The rule.** A host is dead once it has missed one heartbeat while its port refuses connections.

A refusal alone is not enough. A firewall may reject connections to a host that is well, and a host that has just restarted is still marked as refusing until it is dialled again. So a host that has sent two heartbeats while it was refusing gets the whole second, and a new incarnation starts with that count. One heartbeat proves nothing, since it may have been written just before the end. A wrong guess costs a takeover and no data, because commits are fenced.

**What is left.** A host that goes silent, as when its machine loses power, still takes 1 s, or 0.75 s for [a standby](standbys.md#noticing-a-loss). A shorter wait would depose hosts that only stutter: the test pauses one for 0.6 s twenty times.

**Tests.** `tests/host/test_refused_hosts.py`. In simulation the shards are taken within 0.5 s of a kill.
