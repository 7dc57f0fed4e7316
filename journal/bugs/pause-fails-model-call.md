# A short pause of a model server's node failed a call whose reply was in time

**Found by** a tester of sessions.

**How it showed.** A reply took 1.5 s of its 2 s. The node was stopped from 1.3 s to 2.3 s, and on waking failed the call with `Timeout` while the reply lay in its socket.

**Cause.** An event loop runs its timers before it reads.

**Fix.** A timer that rings late waits as long again, up to a second, before it fails the call. The server ran through the pause, so unlike a tool it is not owed the whole of it: the node needs only time to read.

**Cost.** None while timers are on time. **Test:** `tests/engines/test_pauses.py`.
