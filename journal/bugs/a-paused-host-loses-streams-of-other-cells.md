# A paused host lost its streams from other cells

**Found by** a tester, once, by pausing a host for 13 s.

**Cause.** A host ended the calls of any asker that had been silent for 10 s, so that a dead host's calls would free their slots. A unit test shows this cause. The tester's run was not repeated.

**Fix.** Calls end after 10 s only if the asker's machine refuses connections. An asker that is only silent keeps them for 60 s.

**Cost.** If the asker's whole machine is lost, its calls hold their slots for up to 60 s.

**Test.** `test_a_call_outlasts_a_pause_of_its_asker`.
