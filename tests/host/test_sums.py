"""Hosts name only their largest tenants to each other, and still judge nearly as with all."""

from collections import Counter
from random import Random

import pytest

from stoker.host.storage.accounts import UNNAMED_SHARE, Accounts

QUOTA, HOSTS = 1 << 30, 12


@pytest.mark.parametrize("full", [0.01, 0.5, 0.9, 0.999])
def test_totals_are_exact_and_a_tenant_s_error_is_a_small_share_of_the_free_space(full):
    random, held, sums = Random(full), Counter(), []
    for number in range(HOSTS):
        accounts = Accounts(f"host-{number}", HOSTS)
        accounts._epochs = {number: 1}
        accounts.blobs.quota_bytes, accounts.blobs.used_bytes = QUOTA, int(full * QUOTA)
        weights = [random.random() / rank for rank in range(1, 401)]
        for tenant, weight in enumerate(weights):
            size = int(weight / sum(weights) * full * QUOTA / HOSTS)
            accounts._changes.blobs[str(tenant)] += size
            held[str(tenant)] += size
        accounts.recount()
        sums.append(accounts.changes()[-1])
    reader = Accounts("reader", HOSTS)
    reader.on_read(sums)
    reader.recount()
    seen = reader.blobs.chunks
    assert seen.total == held.total()
    missed = max(size - seen.by_tenant.get(tenant, 0) for tenant, size in held.items())
    assert missed <= UNNAMED_SHARE * (1 - full) * QUOTA
    assert full > 0.5 or len(seen.by_tenant) < 100
    reader.on_read([])
    assert (seen.total, seen.by_tenant) == (0, {})
