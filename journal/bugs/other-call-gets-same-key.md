# Two different calls had one idempotency key, and two holders one object id

**Found by** testers of sessions and of the operator's tools. The docs described both.

**How it showed.** `pay("alice")` was in flight when its host restarted with code that calls `pay("bob")`. A bank that keeps a receipt for each key told Bob's call
"paid alice". After a restore, the next charge likewise had the key of one that the original had made since the backup. And a trial copy's fence for an object passed the original's,
so a service that checks fences shut the original out.

**Cause.** A key named a *place* in a session, and an object's id likewise. Both assume that a place is filled only once.

**Fix.** The key that a tool sees also has a hash of the call: its name, its arguments and its object's constructor arguments. The key by which hosts and controllers
know the step is unchanged. A restore draws a token, which is added to `step().object`.

Adding the restore's token to the *key* looks stronger, and is wrong: after a disaster, a payment that the original had made since the backup would be made again. Hashing the
journal so far has the same fault, since a model answers differently the second time. So the same call in the same place keeps its key on purpose.

Raising the fences at a restore does not work either. After a disaster the restored fence must be the higher, and in a trial the lower, and Stoker cannot know which it is.

**What is left.** A session of rules 1 or 2 keeps the old keys until it restarts, or a payment in flight across the upgrade would get a second key. A folder that is copied with
`cp`, and not restored, has the same object ids.

**Cost.** Keys are 17 characters longer. An object that uses `step().object` to name outside data must keep that name in an attribute to find the data after a restore.

**Tests.** `test_a_restored_session_gives_other_calls_other_keys` in `tests/cluster/test_folders.py`, and the old key in `tests/formats/test_rules.py`. Two tests in
`tests/sandbox/test_workers.py` now expect the key as a prefix.
