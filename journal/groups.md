# Groups and labels

**The problem.** A product's sidebar lists one user's chats, latest first. Stoker could only list a whole tenant, by id, and each listing looked at every stored session on every host. So a team needed a second database.

**Chosen: the group is part of the id.** `u42,chat-1` is in the group `u42`, and only the group is hashed to find the shard. No id could contain a comma before, so no stored session moves. A listing of a group is routed like a request to a session, which gives it the retries through takeovers and the way to other cells for nothing. Its owner scans that one shard.

| Other design | Why not |
|---|---|
| A group as a field, with an index in the ledger | A session and its index entry would be in different shards, and perhaps cells, which share no transaction. Each turn would also rewrite the entry, to keep it in order |
| A field, with an index in each host's memory | Every listing would still ask every host, and wait for the slowest |
| An index within the shard | The scan is too cheap to need one, as below |

**Measured** on real processes, in one run on a busy machine: two hosts, one member, 410 shards, and a million stored rows in 20,011 groups. The rows were written straight to the ledger. Each listing asked for 20 sessions.

| Listing | Time | Hosts' CPU |
|---|---|---|
| A group, latest first, 300 times | 6.1 ms, and 9.8 at p99 | 11 ms, with their background work |
| A label with no group | 430 ms | 780 ms |
| A tenant, as before | 360 ms | 710 ms |

The target was 20 ms. A cluster with few shards scans more rows for each listing.

**The cost** is that a group's work all falls on one host. So a group may have 100 sessions at work. A further opening is refused as in overload, and a message that would begin a turn gets 503, both of which the client waits out. Timers are not held back, so a group whose sessions all wake by the clock can still pass the limit.

**Paging by recency** needs the last session's time as well as its id, since that session may have been updated between two pages. A session that is updated meanwhile moves to the front, and so can be missed by a listing of several pages.

**Left for later.** Labels cannot be changed, so a title that a model writes after the first turn has no place yet.
