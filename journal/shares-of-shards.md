# Shares of shards

## The problem

In [the run of ten cells](ten-cells.md), a few starved machines set the p99. One host went from 26 shards to 14, 21, 29, 14 and 19, while its neighbours had room.

`benchmarks/slow_hosts.py` puts three hosts on a core each, and busy loops beside some. These are single runs.

| Loops beside one host | Shares | Its shards | Moves | Short steps | Overhead p99, ms |
|---|---|---|---|---|---|
| 1 | equal | 26 | 0 | 3.43 | 425 |
| 1 | by weight | 9 | 17 | 2.02 | 98 |
| 3 | equal | 26 | 0 | 21.1 | 3,459 |
| 3 | by weight | 1 | 29 | 2.31 | 215 |
