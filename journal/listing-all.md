# Listing every session

Listing 40,000 sessions took about 4 s, where release 0.2.0 took 1.1 s on another machine. Opening and waking sessions ran at half of that release's rate. The figures here are from `python benchmarks/interfaces.py many`, with the whole cluster and its client on four cores.

## Listing

A page is gathered in rounds. In each, every host looks through all its sessions and sends the next 500. With cells, a cell's merged answer was cut to 500 too, so with three hosts two thirds of each round were thrown away. Now only an answer that goes to another cell is cut, since the asker has every cell's to merge. A cluster of several cells therefore gains nothing.

| All 40,000 | Median of three listings, s | The hosts' CPU, s |
|---|---|---|
| Before, one run | 5.5 | 6.9 |
| After, two runs, the second under a profiler | 4.5, 2.9 | 3.8, 3.0 |

**That is still far from 1.1 s.** A quarter of a host's remaining time goes to looking through every id in each round. A third goes to building statuses, most of which a later shard pushes off the page. Building only the last ones would need care, because sessions and shards can leave between the slices of a round. It was not done.

## Opening and waking

Neither has one cause to remove. In a host's profile, no function took over 7% of the time by itself, and the largest were writes to sockets and HTTP handling. An open is [two requests now](small-requests.md), and agents run in worker processes. I did not run release 0.2.0 beside this one, so how much each explains is not known.
