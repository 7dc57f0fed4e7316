# With `shared=True`, one tenant's token reached another's requests

**Found by** a tester of stateful objects.

**How it showed.** A global client was made on first use from a local copy of `self.token`. The next tenant's object in that worker sent its requests with that token. `umask` passed between tenants too, and shared tools had no check at all.

**Cause.** A shared worker took any tenant's calls, and relied on noticing each way in which data could pass. Three earlier fixes each added ways, and a tester found more each time.

**Fix.** `sandbox/pool/teams.py`. Each tenant has shared workers of its own, for tools and for objects. The first tenant takes those that the node starts with, so a node with one tenant works as before. A later tenant's end after 10 idle minutes, or sooner when room is short. With no room at all, one waiting tenant gets a worker each half second, so that a busy tenant cannot keep the others out.

**Rejected.** Making later tenants wait until another was idle: one long call would have stopped them all.

**Cost.** About 5 MB for each shared worker of each active tenant, and a fork before a tenant's first call. A global pool or semaphore now limits each tenant by itself.

**Tests:** `test_a_shared_worker_serves_one_tenant` and its neighbours in `tests/sandbox/test_tenants_apart.py`.
