# A backup of 0.3.0 with tenants was restored as an open cluster

**Found by** a tester of the operator's tools. The docs listed it, with a warning.

**How it showed.** After `stoker dev --restore`, a tenant's result was read with no token.

**Cause.** 0.3.0 did not record its tenants, and the restore took "not recorded" for "none".

**Fix.** Each session names its tenant. `cluster/data/inference.py` collects those names from the rows and the logs, and records them as tenants whose tokens are
not known. The existing rule then applies: a cluster that had tenants does not start without a token, or `allow_open`. The rows alone are not enough, since a session
that is a few seconds old is only in the log.

Refusing every such backup would be simpler, but would also refuse the plain restore of an open cluster, which is most of them.

**What it cannot see.** A cluster of 0.3.0 whose only tenant was named `default` looks like an open one. The restore says that the new cluster is open.

**Cost.** An open cluster whose clients named tenants needs `allow_open = true`, once. **Test:** `tests/cluster/test_old_backups.py`.
