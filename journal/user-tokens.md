# Tokens for a product's users

A team that put Stoker behind a product needed a proxy, because a tenant's token reaches all of its sessions. The proxy had to relay every stream, and so paid for each token of live text again.

## Signed, and not stored

| Option | Verdict |
|---|---|
| Store each token's digest, as for tenants | Every page load would write to the ledger, and every node holds the whole table. A million users do not fit |
| Let the tenant sign tokens itself, with its own token as the key | It needs no request. But hosts have only that token's digest, so the digest would be the key, and it stands in the cluster's file |
| The same with a key pair | It needs a new stored setting for each tenant, and a second secret to rotate |
| **A host signs them, with a key from the ledger and the digest of the tenant's token** | Chosen. Nothing is stored, any host of any cell can check one, and revoking the tenant's token ends them all |

Inside the cluster a user token travels as its tenant's credential with an expiry. So every place that checks a token again, such as a stream, a slow upload or another cell, checks a user token with no new code. What it may do is checked once, where the request comes in, against a list of routes. A new route is closed to users by default, and a test walks all routes.

The price is that one token cannot be revoked, and that a backup now holds enough to forge one.

## How many sessions

A count in the token would need stored state. A group's sessions share a shard, so its owner counts them as it opens one, and ten openings at once cannot pass the limit. A user may not delete, or the limit would mean nothing. The count looks at every id in the shard, which is about 250 with a million sessions and 4,096 shards.

## Files

A checkpoint is a session's id and a name, and any session of the tenant may fork it. So a user could have passed another user's. To check at the fork would need each session to remember who opened it, and would also stop the agent's own code. The API looks instead at every object in a user's value that has both keys. That can refuse an innocent object, and it cannot stop an agent that builds a checkpoint from a user's string.

## The client

It is plain JavaScript with a file of types, so that it needs no build step and the browser's test runs the file that is shipped. The types were checked once with `tsc --strict` against the manual's example, and CI does not check them.

## What is left

- A status has no usage of its own. Compaction drops ended agents' entries, so the sums must be carried in the session's row or chunk.
- A user's first request on a connection waits with strangers', since only tenants' tokens are recognised before a request is parsed.
- One user can use all of its tenant's share of a host.
- Users cannot upload files. The backend must do that for them.
