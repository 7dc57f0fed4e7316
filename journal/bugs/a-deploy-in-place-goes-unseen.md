# An object that was made between a release's copy and the restart never got its new attributes

**Found by** a tester, on real processes. Format 2 did not have it.

**How it showed.** A release that added `self.fee = 5` to `__init__` was copied over the app, the old sandbox made an object, and the sandbox was restarted. The new method raised `AttributeError` on every call, or silently used the class's default.

**Cause.** A snapshot has a digest of the app's files, by which a restore knows of a deploy. It was read from the disk, while the node runs its own copies. So the old code wrote the new release's digest.

**Fix.** The node's loaders note the digest of the very code from which they make each module, and the snapshot uses those. That also serves the other two readers of the digest, for the import's data and for tables.
I considered asking for the node's copy when the digest is taken. That is wrong once a tool has written a module, whether before or after its import. The other readers of source go through `linecache`, which already has the copies.

**Test.** `test_an_object_made_between_a_copy_and_the_restart_sees_the_deploy` in `tests/sandbox/test_deploys.py`.

**Cost.** One hash for each module that is imported, other than Python's. I did not time it.
