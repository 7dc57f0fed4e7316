# A rollback left sessions parked

**Who found it.** A tester of upgrades.

**How it showed.** A sandbox refused a call under new code. After the rollback the session stayed parked until someone resumed it.

**Cause.** The refusal was stored as a halt that named no code, and only a resume lifted it.

**Fix.** A halt holds the digest of its host's code, and a host with other code lifts it.

**Cost.** An agent that blocks is tried once more at each deploy. A rollback of sandboxes alone lifts nothing.

**Test.** The `refusal` case in `tests/host/test_changed_code.py`.
