# Large values take a tenant past its share

This bug is open.

**Who found it.** A test of the ledger's space, on new seeds.

**How it shows.** A tenant whose values are each 4% of the blob quota stops at up to 88%, where 75% is meant.

**Cause.** Each host takes one value before it can know of the others'.

**What did not work.** Each row is eight simulated runs for each number of hosts, from two to four.

| Attempt | Where the tenant stopped | Verdict |
|---|---|---|
| None | 76 to 84% | |
| Near the limit, each host waits for a random time before it resumes the tenant | 76 to 84% | Results are offered again once a second, so hosts that resumed apart still took them together |
| Any pause lasts until the tenant holds under 67.5% | 68 to 76% | A value counts for its uncompressed size on every host until it commits. That brief pause became a lasting one, so a job that fits at 70% would stop for good |

Passing the share takes nothing from the other tenants' reserved parts, so the lasting pause is the worse bug. An exact limit needs the hosts to agree on each large value, through a guarded write.

**Test.** `tests/known/test_hosts.py::test_a_tenant_with_large_values_stops_below_four_fifths_of_the_quota`.
