# Python's garbage and base memory

## What is there to collect

A hook in every node ran a full collection with `DEBUG_SAVEALL` at the end of a run.

| run, on a 4-core VM | cyclic objects left in a node |
|---|---|
| `peak --scale 0.03 --speed 5`, 280 s | 0 to 28 |
| `chaos --scale 0.015 --speed 8`, 400 s | 2,700 to 6,400: 22 for each failed dial, and almost nothing else |

So the full collections of the runtime's own objects are nearly all cost. The failed dial kept its exception in a local variable.

## Small heaps paused longest

The rule was "collect everything while the heap is small". But a full collection first unfroze start-up's 70,000 objects, so
it took 80 to 155 ms on a busy VM, to free nothing. The one at start-up took up to 375 ms, with the node already serving.

Now start-up's objects are frozen for good, and a small heap freezes nothing else. The same collections took 11 to 61 ms
(`peak --scale 0.02 --speed 6`), and a small process leaks no cycle of any age.

## Large heaps

With its work steady, a host's blocks still grew by two thirds as its sessions aged. The threshold was a half, and 16 million blocks.
A host in `all-busy` would come close to both, so the heap must now double.

`sys.getallocatedblocks` walks the heap: 2 to 3 ms for 20 million blocks. It is now called only when resident memory has grown by 3%.

Not solved: agents that leave many long-lived cycles in a large host still end in a collection of seconds. Python 3.11 cannot
collect a part of its old objects. I considered finding the garbage in a forked child, but the collector writes to every object,
so that doubles the memory. It was not built.

## Is memory flat?

`peak --scale 0.02 --speed 6`, stopped at 5,000 s of the scenario. Resident MB:

| scenario time, s | 1,440 | 2,160 | 2,880 | 3,600 | 4,320 | 5,040 |
|---|---|---|---|---|---|---|
| hosts | 125, 125 | 128, 127 | 137, 141 | 139, 142 | 138, 142 | 139, 145 |
| model controller | 110 | 115 | 121 | 121 | 121 | 121 |
| sandbox node | 60 | 60 | 60 | 60 | 60 | 60 |

The step is the scenario's burst, and it is not given back. That is 14 minutes of real time, at a fiftieth of the size.

## Base memory and the allocator

A node starts at about 55 MB, of which 17 is shared files. Nodes imported the certificate library only because `open_ledgers` lived
beside the operator's commands; moving it saved 9 MB each. Importing by role would save about 4 MB more, and was not done.

**Wrong guess: fragmentation.** Python's arenas were 91 to 97% full, glibc's heap 85 to 95%, and `malloc_trim` returned 1 to 5 MB.

Nodes ask glibc for huge pages, which saved hosts 4% of their CPU on the whole of `peak`. Python's own arenas do not come from glibc.
Collapsing them with `MADV_COLLAPSE` took 11 ms a page on these VMs, and did not speed up random reads of a 770 MB heap.

## As built

These details were in the manual, and moved here when it was shortened for release 0.5.0.

Nodes switch off Python's own garbage collection, which would stop a large heap for seconds. Objects from start-up are never visited. A small heap is collected every 5 s. In a large one, nodes look for cycles among objects under 0.2 s old, and do so often only while that finds some. A full collection runs only when the heap has doubled, and grown by about 1 GB, without more work to explain that. The runtime itself leaves no cycles, but agents that leave many long-lived ones will cause such pauses. A node that holds over 200 MB moves its heap onto huge pages. A large value travels between nodes in pieces, and is never copied whole.
