# Late copies of requests, and ids that are used again

## The problem

Every request is safe to repeat only while its session exists. The audit saw a session that had ended and expired come back 0.15 s after a paused host woke.
That host still held a try of the `open` which its client had given up on. The copy opened a new session, with a new uid, and so ran the tools again under new step keys.
`DELETE` made that reachable in seconds. A late `send`, `cancel`, `close` or `DELETE` could likewise reach the next session of the id.

A late copy has the same bytes as a user's decision to use the id again. Something that is not in those bytes must tell them apart.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Never free an id | The ledger grows for ever, and ids such as the gateway's must be reusable |
| Refuse a deleted id for some minutes | A pause can be longer, and a user who deletes and reopens would wait |
| A deadline in each request | It trusts the client's clock and the host's |
| A random id for each `open`, remembered after deletion | A caller that gets `Unavailable` and calls again has a new one, so the first call's try still reopens. Nothing covers the time after it is forgotten |
| The same uid for both openings, so that keys repeat | Controllers and sandboxes would take the second session for the first |
| **A generation that the owner makes before the first try** | Chosen |

## The design

The client first asks which generation the id has, or would get. A new one is 40 random bits and the shard's count of tombstones, and it becomes the end of the session's uid.
So no record changed, and the uids of 0.3.0 are generations with a count of 0.

A tombstone is written in the transaction that deletes up to eight sessions, and holds digests of their ids. A shard keeps 1,024 in a ring of keys, which is at most about 200 KB. A generation opens a
session only if the ring reaches back to its count and has no later tombstone for the id. Forgetting therefore refuses more, never less, and no clock is involved.
A client that is refused asks for a new generation, unless one of its own tries may have landed. Then it raises `Gone`.

A plain HTTP client names no generation. If the id has a tombstone, the host that took the request asks for the generation on its behalf. The owner commits before it answers, and the host goes on only if the
connection is still open. A try that was given up on has its close right behind it in the socket, so the host has read that by then. Cancelling the handler was not enough: a host paces the cleaning up of
closed connections, and one that wakes from a pause has many.

## What it costs

| Request | Extra |
|---|---|
| `open` by Stoker's client | One request, with no commit unless the id has a past |
| The first change through `client.session(id)` | One request and one commit |
| A plain request that changes a reused id | One commit |
| Any other request, and every step | Nothing |

With a client and a host in one process, opening a trivial agent and reading its result took 3.1, 2.6 and 2.1 ms of CPU, against 2.7, 1.9 and 1.3 before (alternating, on a busy machine).
A client could reuse a shard's count for ids that it draws itself, and skip the request. That needs the shard map in the client, and was not built.

A commit deletes at most eight sessions of a shard, where it deleted eleven.

## Plain requests, a second time

A plain request was still not protected if a proxy kept its connection open after the client had left. `bugs/late-plain-request.md` shows that nothing in the bytes can help, and that refusing was dropped only because
the manual called a deleted id free. A wrong session is worse than a changed manual, so a change with no generation now gets 428 while its id has a tombstone.

- **Reads that resume** had the same hole: `after=3` is a place in one session's events. They get 428 too. An event's `id` now holds the generation, so a browser's `EventSource` needs no help.
- **An operator who names no tenant** can reach any tenant's session of the id. So a tombstone has a third digest, of the id alone. Tenants never consult it, so it tells them nothing of each other.
- **The gateway is exempt.** Its clients cannot name a generation, and opening one of its sessions runs nothing.
- **Tombstones last a day,** from five minutes. A day with no bound was not built: a thousand deletions a second would keep 86 million. The bound is 16,384 to a shard.
- **A refused `open` whose copy lands later** needs a write to stop, and a write for each refusal would come at the worst moment. So the caller chooses: `DELETE` with a generation writes a tombstone even if nothing has opened.
  The owner looks again after that commit, and deletes a session that opened meanwhile. The tombstone names the id and not only that generation, since a client in line renews its generation.

What is left is a plain request that a proxy holds open for longer than its tombstone lasts.

## How it is tested

`tests/sim/test_late_copies.py` runs the seeded storms with clients that reuse one id each, while a copy of every change lands up to 12 s late. Each of four safeguards is removed in turn, and a checker notices.
