# An app that Python could import did not start

**Who found it.** A tester who followed the manual as a newcomer.

**How it showed.** An import that called `asyncio.run` ended `dev` and hosts. One that changed
folder was reported as a missing file.

**Cause.** The app was imported inside the running loop, and paths were resolved afterwards.

**Fix.** It is imported before the loop starts, and the working directory is put back.

**Cost.** None.

**Test.** `tests/cluster/test_unusual_starts.py`.
