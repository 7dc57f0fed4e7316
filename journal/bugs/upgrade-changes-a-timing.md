# The upgrade parked sessions that had emitted a future's `timing`

**Found by** a tester of the operator's tools. It was a regression of showing a recomputed context on the page.

**How it showed.** An agent of an earlier release had emitted or logged `future.timing`. After the upgrade it parked, since the replay made
that call with other arguments.

**Cause.** `Timing` gained `warmed_s`. We took it for a struct between nodes, but agents are handed the same one.

**Fix.** Under rules 1 and 2 an agent gets a struct of the same name with the ten released fields. To look for the same mistake, I listed the
fields of the records in the modules that agents use, in both releases and today. No other that an agent is handed has changed.

**Test.** `tests/formats/test_timings.py`. **Cost:** one small object for each step of an older session.
