# What happens to work under way when a tenant is paused for space

A pause stopped new calls, and left everything else to chance. Six faults came from that.

## Results flooded the link

A sandbox kept each uncommitted result and sent it again, whole, every 4 s. The host threw it away each time.
The load that showed it has one host, one sandbox and a quota of 16 MiB, on real processes. One tenant's 50 sessions each
read 48 files of 200 KB at once, and another tenant takes small turns. Each column is one run on a shared machine.

| in 25 s of the pause | 0.4.0 | now |
|---|---|---|
| traffic, MB/s | 74 | under 1 |
| results sent again; messages dropped by a full link | 14,067; 5,147 | 0; 0 |
| the other tenant's turns, p50 and p99, s | 0.12 and 0.46 | 0.12 and 0.17 |
| the sandbox node's memory, MB (72 when idle) | 540 | 303 |

There are two changes. The first three rows come from the first, and the last row from the second.

**A large result is sent once to each owner.** After that the controller only says `Kept`, and the host answers `Fetch` if it lacks
the result and has room. It fetches 4 MiB of a tenant's at a time. Pauses come and go while a ledger fills, and without that
window each moment of room would pull in everything. Results of up to 4 KB are still repeated whole, so recovery from a lost
message takes no extra round trip for most steps.

I considered listing the paused tenants in `Sync`. That does nothing for results that wait behind a slow ledger with no pause, which were
repeated in the same way. With the default quota the same load now repeats none.

**A sandbox stops starting the tools of whoever has too much kept.** The bounds are 2 MiB for a session and 256 MiB for a tenant. Results of
calls that were already running come on top, which is why 50 sessions kept about 230 MB and not 100. I first meant to have one
bound of 64 MiB for a tenant. In a cluster with one tenant, four results of 16 MiB would then have stopped every tool on that
sandbox. A cancelled session's calls are exempt, or a clean-up would wait for the space that it is meant to free.

## A drain waited for the pause

The sandbox had the only copy of the result. The host now takes it into memory, up to 256 MiB in all, and tells the sandbox to drop it.
Leaving the copy there and merely not counting it is not enough: it would go on blocking that session's stateful calls, which cannot move. The cost is
that such a call runs again if its shard moves during the pause, as after any crash.

## Agents' results ignored the pause

[Two earlier fixes](bugs/agents-results-ignore-the-pause.md) made pauses permanent, because ends are what frees space. Ends now pass until the tenant
holds the share that it would have of 115% of the quota. Then those of over 1 KB wait. I did not add a rule that ends of over 256 KB always wait,
since jobs that return large summaries would bring the permanent pause back. Past the second share a pause can still last until someone deletes a session.

**What failed.** My first version released all the waiting ends in the event that lifted the pause. In the simulator, 140 results of
200 KB then took the ledger to 105% of its quota. They now go one large one at a time, with space judged between them, and it stays under 100%.

## A large event blocked a cancel

**What failed.** I first failed the `emit` as soon as the session was cancelled. An existing test then lost events in a pause of a moment, and
a fast writer has such pauses all the time. So a cancelled session waits 30 s for room, and only then fails the `emit`. A clean-up that awaits it
gets the error, and the host logs it.

## Hosts disagreed about a pause

Each had its own hysteresis, so between the two thresholds only the hosts that had seen the upper one paused. Each shard's stored usage now
lists whom its owner has paused, and a host uses the lower threshold for anyone on any list. A stale list cannot keep a pause going, since it only chooses the threshold.

## Quiet gateway sessions kept their chats

A pause held their sleeps, so the alarm that makes them forget their chats was never set again. Their sleeps are now exempt. Other agents' are not,
since a polling loop would grow without end. My first test passed on the old code too: after one request the alarm is already set, so it takes two.

The tests are `tests/host/test_kept_results.py`, `test_ends_in_a_pause.py`, `test_ledger_space.py` and `tests/gateway/test_pauses.py`.

## As built

These details were in the manual, and moved here when it was shortened for release 0.5.0.

A paused session starts no calls and refuses messages, and its status says why. It can be closed, or cancelled if its clean-up stores under 256 KB. Whatever it stores after the cancel counts as clean-up, apart from the results of tools and models that were called before, which have another 256 KB. Closing frees a
session's journals, but its events stay for `retention_s`. To free them now, use `DELETE /v1/sessions/ID` or `session.delete()`. Sessions resume by themselves once there is room.

All hosts agree on who is paused, and a pause lasts until the tenant holds a tenth less than its limit. Work that was under way waits as follows.

| What | In a pause |
|---|---|
| An agent's result, failure or restart | It is stored, since an agent's end frees its journal. Past a second share, those of over 1 KB wait too. That share is 86% of the quota for one large tenant among several, and 103% for the only tenant |
| The result of a tool or a model | It stays on its instance until its host has room. A sandbox that keeps 2 MiB of one session's results, or 256 MiB of one tenant's, starts no more of their tools, apart from clean-ups. Results of up to 4 KB do not count |
| The same, on an instance that is draining | Its host takes it into memory, up to 256 MiB in all. Beyond that the drain waits. If the session changes hosts before the pause ends, the call runs again |
| An event or a result that does not fit a cancelled session's 256 KB | It waits for 30 s. Then the `emit` or the call fails with the kind `Paused`, the host logs a warning, and the cancellation goes on |

Values count for their uncompressed size until they have committed, so a very fast writer pauses for moments before it reaches these shares. It can also pass them by a few values, so keep the blobs' quota above
50 times the largest value.
