# A session of a version in `previous` got new rules, and failed

**Found by** a tester of upgrades. The release of format 2 does not have it.

**How it showed.** The operator took the upgrade steps in a new version, and kept the old one in `previous`. At its next `stoker.restart`, an old session ran the old code under the new rules, which refused its values. It failed for good.

**Cause.** Every restart of a first agent took the newest rules, on the assumption that its code had been adapted to them. A version in `previous` must not change.

**Fix.** Only a session of the app's current version, or of the gateway, takes new rules.

**Test.** `tests/host/test_previous_rules.py`.

**Cost.** Such a session keeps the faults of its old rules for life, as it does those of its old code.
