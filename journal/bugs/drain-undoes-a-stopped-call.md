# A drain or an eviction undid what a stopped call had kept

**Who found it.** A tester of workspaces.

**How it showed.** A command was cancelled while its healthy sandbox was being drained, and its files were gone. A nearly full disk did the same while the save waited for a slot.

**Cause.** A failed call commits nothing, so its sandbox has the only copy until a retry or `_save` succeeds. Neither the host nor the sandbox knew that such an idle object differed from any other.

**Fix.** The host notes each object that is owed a save, and neither releases nor revokes its binding for a drain, a move or a park meanwhile. The sandbox does not evict it. Each hold has a bound. Saving within the failed attempt was rejected, since a host commits a cancellation without hearing from the sandbox. One timer for a session was rejected too, since failing calls of any class would then put a drain off for ever.

**Cost.** A drain or a move waits for the call's retries, and up to 60 s for a save to begin. A parked session holds its sandbox for up to 30 minutes, and an eviction waits up to 10. A new host does not know of a hold until it has replayed the `_save`.

**Test.** `tests/host/test_unsaved_state.py`. No test covers a move between cells, or the eviction of a worker.
