# For a moment, nobody counted a tenant's saves

**How it showed.** `test_saves_under_way_leave_another_tenant_its_part_of_the_quota` began to fail after an unrelated change shifted the simulation's timing. On five of eight seeds, one tenant's directories passed 80% of the quota, and reached up to 90%.

**Cause.** A sandbox counts a save as its tenant's for 10 s, by when the hosts' figures should have it. Those take up to 5 s to be stored, 5 s to be read by another host, and a second to be sent on. In the gap the tenant seemed to hold nothing, and was given the reserve for small tenants.

**Fix.** The sandbox counts it for 15 s. All eight seeds now stop at 70%, and the test runs three.
