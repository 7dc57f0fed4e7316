# What a background job wrote after the last call was lost

**How it showed.** A workspace's shell started a build with `&`, and the turn ended. When the workspace then cooled, was drained or met a deploy, the build's files vanished and a changed file went back. No fault was needed.

**Cause.** Files were saved only with a call's result. Six things end an idle object on purpose, and none of them made a call: the end of `keep_warm`, a drain, a stop of the node, a park, a move to another cell, and an eviction for memory or disk.

## The fix

The sandbox saves an idle object's files before it ends the object. `Released` carries the result, and the host commits it as a `Saved` record just before the binding's end. The record says "a call that would start from version V starts from V' instead", where V' has V's snapshot and the newer files. No agent sees it, so no replay rule changes.

- **It is keyed by the version, not by the object.** A version names one attempt of one call. So a save on top of a result that never committed, or that its agent had cancelled, applies to nothing, and lent objects need no case of their own.
- **Only an object whose last call succeeded is saved.** Otherwise the directory holds what a failed call did, which is either to be undone or has [its own save](../../src/stoker/host/core/unsaved.py).
- **The programs are stopped with SIGSTOP meanwhile.** The files are then as a power cut would leave them, which a database can recover from. A copy made while it writes could replace a sound database with a torn one.
- **The sweep spares these blobs while the binding stands.** Their names carry the fence in place of a call's key.
- **An eviction involves no host.** The sandbox keeps the `Saved` until the release. If a call comes first, it restores the newer files and saves them again with its result.
- **A move to another cell releases** a session that has directories, where it used to revoke it. A revocation stops any save, because the work must be dead within the lease.

## What else was considered

| Option | Why not |
|---|---|
| Have the agent call `_save`, as after a failed call | The call would enter the journal at a time that no replay could repeat, and a parked session cannot make it |
| Kill the object, and then save | Ending an object runs its finalizers, and a `TemporaryDirectory` inside the directory would be saved as deleted. Killing without them would leak what they clean up elsewhere |
| The next sandbox reads the save from the ledger, with no record | Only a shard's owner may name blobs. Sweeps, backups, quotas and moves would each need a second source |
| After an eviction, let the next result name the eviction's blobs | Two results could then name one blob, and forgetting the undone one would free it |
| Take a new snapshot too | Files could always be ahead of the snapshot, since it is taken before they are copied. It would need a call |

A stop of the node is covered by [the drain at a signal](../draining-at-a-signal.md).

## Found on the way

`stoker drain` said "drained" while sessions that had left their host's memory still held the sandbox, and hosts looked at those only once a minute. They now count, and are loaded as soon as anything drains.

## What it does not cover

A lost sandbox, or a call that is undone or interrupted, still goes back to the last save. So does a directory that has outgrown `max_bytes` or finds no room in the blob store for about 10 s, with a warning in the node's log.

Two ways to save it in spite of that were read through, and neither was built:

- **Wait for room, as a call's save does.** A release cannot be cancelled, and the session's next call waits for it. That call may be the one that deletes the files, so the session and any drain could wait for ever.
- **Use the whole store, as a clean-up does.** One tenant's idle workspaces hold up to 2 GB each, so they could fill it and pause every other tenant.

**Tests.** `tests/host/test_background_work.py`.
