# A second tenant was accepted beside a server that could not be shared

**Who found it.** Testers of tenants and of cells.

**How it showed.** With a hosted API away, or in another cell, `stoker tenant set` succeeded, and sessions then parked.

**Cause.** The check saw only its own cell's servers that had answered.

**Fix.** It asks every cell. A server of no stated kind that has not answered counts as one that cannot be shared.

**Cost.** An operator must wait for such a server, drain it or give it `shared_cache`. A tenant that is added to the file is still not checked, since no host is asked: its sessions park, and lose nothing.

**Test.** `tests/cells/test_second_tenant.py`.
