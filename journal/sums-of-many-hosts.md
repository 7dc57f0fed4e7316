# What tenants hold, added up over many hosts

## The problem

Each host stores a sum of what its tenants hold, and reads every other's whenever its own shards have grown by a small share of a quota. [That keeps a fast writer from passing its limit](ledger-space.md). The allowance is divided among the hosts, so the readings of a cell grow with its hosts, and so does the size of each.

With 60 hosts and 2,000 tenants, while a cell of real size was being filled, that was the largest item in a host's profile, at 16%. The ledger's leader sent 96 MB a second, and took 2.3 cores where its followers took 0.6. Each sum named 500 tenants in each of four tables. No run with few hosts could show it.

## The options

| Option | Verdict |
|---|---|
| Skip sums that have not changed | A host stores its sum as often as it reads, so under load all have changed |
| A larger allowance while much is free | It gains a factor of four at most. And a host keeps its allowance until its next reading, so one fast writer could take the cell from 78% to 87% before it paused |
| A key of totals for each host, and details only near a limit | It works, but needs a second kind of key and two modes |
| **Name only the tenants that could matter** | Chosen |

A tenant is held back only when it holds at least twice the free space. So a host may leave out a tenant's bytes if they are under 1/64 of the free space over the number of hosts, in each of its two tables. All hosts together then miss at most 1/32 of the free space, which is 1.6% of the lowest threshold. As the space fills, more tenants are named, by the same rule. Each sum also gives what its unnamed tenants hold, so the totals are now exact, where bytes beyond the 500th tenant used to count as overhead.

## Figures

`python benchmarks/storage_accounts.py` has 60 hosts and 2,000 tenants of uneven sizes. These are single runs on a busy machine, of one reading of all the sums.

| The quota in use | Before | After |
|---|---|---|
| 10% | 1,698 KB, 169 ms | 72 KB, 4 ms |
| 50% | 1,791 KB, 182 ms | 74 KB, 6 ms |
| 80% | 1,807 KB, 131 ms | 100 KB, 6 ms |
| 97% | 1,809 KB, 136 ms | 451 KB, 17 ms |

A reading ran in one turn of the host's loop, so it also delayed every step and token on that host, at least once in 5 s. The cost still grows with the square of the hosts, at about a 25th of its old rate.
