# A save took other tenants' room

**Who found it.** A tester of workspaces.

**How it showed.** Once one tenant had saved 195 MB under a quota of 200 MB, another that held nothing could not save 8 MB.

**Cause.** A save asked only whether the whole store had room. Hosts charge it when it commits, which is too late.

**Fix.** Hosts tell sandboxes once a second how the store is divided, in a message that they already send. A save then stops at its tenant's share, and counts whatever nobody is charged for as its own, so that saves on other sandboxes need no agreement. The layers that it replaces do not count. One that is within its tenant's reserved part may use the headroom. Each asks again once its packs have landed, since several may have been promised the same room.

**What did not work.** Having the host grant each pack was not built. It needs two new messages, an order among the saves, and grants that outlive a takeover.

**Cost.** One more question to the members for each save of over 1 MB. A directory that would pass its tenant's share now waits on its sandbox, where it used to commit and pause the tenant.

**Test.** `test_saves_under_way_leave_another_tenant_its_part_of_the_quota` in `tests/host/test_directories.py`, and the test after it.
