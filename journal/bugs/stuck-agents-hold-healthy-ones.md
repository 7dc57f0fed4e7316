# Stuck agents held up healthy sessions of the same agent

**Found by** a tester of overload.

**How it showed.** 30 sessions got a message on which their agent blocked. Four healthy sessions of that agent stood still for 33 s.

**Cause.** After an incident every run of the agent goes to its tenant's four doubtful workers. Each of those stayed with its stuck step for
the watchdog's 5 s, and then took the next stuck one, so a healthy run waited behind the whole crowd.

**Fix.** Doubtful runs spread over those workers while they are busy, and not only once they stall. When a tenant has all four, one that stalls is ended at once. Its
culprit is replayed in a heavy worker, where it has the watchdog's whole time, and the others are replayed in a new one. The healthy sessions' worst step then took 0.9 s, for 0.5 s of service.

**Test.** `tests/execution/test_stuck_crowd.py`.

**Considered and left.** A process for each stuck run has no bound. Keeping runs with a good record out of the doubtful workers fails when those hang too, as they do when a
server that the agent wrongly calls goes down.

**Cost.** A suspect tenant reaches four doubtful workers sooner. A step that takes over 250 ms in one of them may be begun again, and its neighbours replayed. Each newly stuck run still holds
a worker for 250 ms, so more than about a dozen a second delay healthy ones, and a healthy run that is itself heavy still waits behind the stuck ones.
