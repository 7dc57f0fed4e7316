# A test's power cut always came too late

**How it showed.** On a busy machine, the five-member case of `tests/ledger/test_power_cut.py` timed out. The ledger had come back whole from over 20 cuts, but the test goes on until a cut drops an unsynced sector, and none had.

**Cause.** The test looked up the members' processes between its writes and its cut. That reads all of `/proc` for each member, and blocked the writers for 0.2 s, in which every member synced.

**Fix.** It looks them up before it starts writing. With 0.15 s added to the lookup, six cuts dropped no sector before the change, and 66 after it. No limit or assertion changed.
