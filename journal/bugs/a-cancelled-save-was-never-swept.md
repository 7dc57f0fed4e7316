# A cancelled save was not swept while its session worked

**Who found it.** Testers of the blob store and of workspaces.

**How it showed.** The packs of a cancelled call were on every member 15 minutes later.

**Cause.** A blob's name told only its session, so a sweep spared all those of a session that was working.

**Fix.** The name now includes a hash of the call's key, and a sweep spares only the blobs of calls that are still open. It spares all of a session's while that is parked, replaying or committing.

**Cost.** Nine bytes in each such name.

**Test.** `tests/host/test_directories.py::test_a_cancelled_save_is_swept_while_its_session_works`.
