# Ten cells on many machines

## The question

Does `peak --scale 10`, in ten cells, keep one cell's CPU a step, overhead and stalls, while a host, a ledger's leader and a tenth of the machines lose power? One machine cannot say, because a single cell at that load takes much of it. The [light cells](cells.md) that fit there showed flat counts, but not what 80 hosts and 40 load generators do to each other at full load.

## The plan, written before the runs

A cell gets 18 machines and 60 cores: three ledger members on 4 cores each, eight hosts on 2 each, six machines of 4 for the model servers and sandboxes, and one of 8 for its users.

1. One cell, twice, side by side. One has the default 4,096 shards. The other has 410, which is what each of ten cells gets, so it is the fair baseline if shards cost anything.
2. Ten cells, with the same build, only if one cell held.

Each run warms up for 750 s, measures for 600 s, and drains until 99% of the measured turns have ended. The three faults come in the second half of the window, so that the first half shows the cluster undisturbed.

## The plan, changed after the runs of one cell

One cell kept up on these machines only with 16 hosts, and with its blobs on a larger disk. Even then it missed the target for short steps, because about one machine in six is starved. So ten cells will probably miss it too. They can still answer the question, which is whether anything gets worse with their number.

The build has changed since, so the baseline runs again, beside the ten cells and at the same time. Each cell gets 18 machines and 73 cores, with two hosts on each of eight machines of 4.
