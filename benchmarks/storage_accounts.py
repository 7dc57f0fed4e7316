"""What it costs a host to learn what every tenant holds, in a cell of many hosts and tenants.

    python benchmarks/storage_accounts.py [--hosts 60] [--tenants 2000] [--full 0.5]

In each round every host's tenants grow, it stores its sum, and one host reads them all.
"""

import time
from itertools import accumulate
from random import Random

import click

from stoker.host.storage.accounts import Accounts

QUOTA_BYTES, SHARDS, ROUNDS = 30 << 30, 4096, 10


@click.command(help=__doc__)
@click.option("--hosts", default=60)
@click.option("--tenants", default=2000)
@click.option("--full", default=0.5, help="The share of the quotas that is in use.")
def main(hosts: int, tenants: int, full: float) -> None:
    random, names = Random(1), [f"tenant-{n}" for n in range(tenants)]
    weights = list(accumulate(rank**-1.1 for rank in range(1, tenants + 1)))
    cell = [Accounts(f"host-{n}", hosts) for n in range(hosts)]
    stored, spent_s, each_bytes = {}, 0.0, int(full * QUOTA_BYTES / hosts / ROUNDS / 4000)
    for number, accounts in enumerate(cell):
        accounts._epochs = dict.fromkeys(range(number, SHARDS, hosts), 1)
    for turn in range(1, ROUNDS + 1):
        for accounts in cell:
            for space in accounts.spaces:
                space.quota_bytes = QUOTA_BYTES
                space.used_bytes = int(full * QUOTA_BYTES * turn / ROUNDS)
            for sizes in accounts._changes.rows, accounts._changes.blobs, accounts._changes.log:
                for tenant in random.choices(names, cum_weights=weights, k=2000):
                    sizes[tenant] += (
                        each_bytes // 8 if sizes is accounts._changes.log else 2 * each_bytes
                    )
            accounts.recount()
            key, value = accounts.changes()[-1]
            stored[key] = value
        began_s = time.process_time()
        cell[0].on_read(list(stored.items()))
        cell[0].recount()
        spent_s = time.process_time() - began_s
    size_kb = sum(map(len, stored.values())) / 1000
    print(f"the last reading had {size_kb:,.0f} KB, and took {spent_s * 1000:.1f} ms")


if __name__ == "__main__":
    main()
