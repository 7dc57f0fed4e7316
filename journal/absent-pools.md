# Pools that are gone, or out of one host's reach

## A removed pool

Its calls waited for ever, because nothing told a removed node from one that is down. A time limit would fail calls in a long outage. Taking "drained, lost and not in the file" to mean removed needs no new command,
but a host with an older file sees just that while a pool's only node restarts. So the operator says it, with `stoker forget`, and a warning names that command while a pool has no instance.

A host drops a pool only when a node's name and address have both left the membership. A node that merely restarts may enrol before it lists its instances.

## A host whose reachable servers all refuse

Leaving refusing servers out of a host's reach had made shards bounce with each rate limit (`bugs/host-without-a-pool-keeps-its-shards.md`). Now a pool is starved once all that the host reaches has refused for 10 s,
and stays so until a missing server is heard. Shards so move once.

Making a starved host unfit outright was not built. If the missing server is dead for everyone, all hosts would stay unfit for ever, and the first to restart would get every shard.
So a host yields only to one that reaches all its pools, and more servers of the starved one.
