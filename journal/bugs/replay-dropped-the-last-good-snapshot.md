# A replay dropped an object's last good snapshot

**Who found it.** A tester of upgrades.

**How it showed.** An agent cancelled a method just as its result committed, so the call was undone. A release without the cancel replayed the session, and after its rollback the object's state was gone.

**Cause.** Each replay chose anew which snapshot counted, and the host dropped the other.

**Fix.** The step records that the call was undone. A replay that wants the call parks before it drops anything.

**Cost.** One small record for each such race. Races from before format 5 have none until their next replay.

**Test.** `tests/workflow/test_changed_replays.py`.
