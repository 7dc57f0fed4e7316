# What a step costs its host

## The problem

At the first release a step took 150 us of a host's CPU on `no-op` and 420 us on the whole of `peak`. Hosts there ran at
three quarters of a core, so their queueing was most of a step's overhead. A working session held 870 KB.

`benchmarks/host_cost.py` runs a host's core alone in a process, with the benchmark's agents. The shared machine's speed
swung by half within minutes, so each pair below ran at the same time on one core, and read its own thread's clock.

## CPU

**Wrong guess: cold data.** The profile's samples sit on first touches, so I took the host to be bound by its heap. But on
`no-op` 16 sessions cost as much a step as 128 (94 and 95 us). A step is 3,900 bytecodes in 127 Python calls, and the time follows
that count, at about 9 ns each in the interpreter. No function has over 3% of them. Of what is left, the host has 37%, the
agent's loop 28% and the policy 27%.

| tried | effect on the core | kept |
|---|---|---|
| Send a commit's new steps after all its agents have run, not after each | -6% | yes |
| Also end its steps in a pass of their own; structs for `Call`, `Future` and `Callback`; enum members read once | -14% with the row above | yes |
| Split the middle pass in three (journal, agent, new calls), for plain step results only (`experiments/host-passes`, a sketch for timing that ignores parking) | 0 to -3% in six pairs | no: a second copy of the delivery logic |
| Passes over 48 records at a time, so that their data stays in cache | +3 to +6% in three pairs | no |
| Huge pages, on a 350 MB heap | -3% | They pay on a real host's heap, and every node now asks for them |
| Setting the running loop and generator hooks once a commit | 1.2 us, by timing the calls; not built | no |
| No `getpid` in asyncio's look-up of the running loop, by preloading a cached one. A profiler that stops the process blamed it for 9% | -1.5% | no |
| Spans made from the journal on demand | a span is one C call and 20 KB a session; not built | no |

Passes help although they do the same work. My reading is that one record's whole way is more code than the processor's
instruction cache and branch predictor hold; these machines have no counters to confirm it. The policy now hears of all of a commit's
ended steps before any of its new ones, so its count of running agents dips by one commit's steps, about 0.1% at peak.

A commit's `Drop`s go as one message to each node.

On real processes, side by side on four cores each and then swapped, a host's step on `no-op` went from 147 and 149 us to 118 and 123.
**On a tenth of `peak` at speed 3 it did not move** (0.68 cores before and after, one pair). A commit there holds six steps, so
passes have nothing to share, and the core is under half of the host's time. The rest is waking, sockets, the ledger's client and
long polls.

At `98a9629`, with every part's changes, it is 106 us against the first release's 138 (medians of seven; `restate.md`): 23% off.
With the policy's own trimming, a step is now 3,200 bytecodes in 91 calls. The aim was a third off. What remains is spread over those calls, and only compiling them would remove much. That would cost
every install a compiler or a wheel for each platform, and was not tried.

**Folding cost more than any of this on `no-op`.** Four shards beat six by 15%, which a difference of two keys a commit could not explain.
With six, a shard's working sessions held less than one stretch of the log, so no stretch counted as young and every live journal was
copied. Keeping up to 20 MiB in that case gave 3,869 and 3,846 steps a CPU-second against 3,308 and 3,319, alternately.

## Pauses

**The lists of held steps.** Every node answered a host's `Sync` at the same moment, and checking 20,000 keys held the loop for 10 to
30 ms each second. That alone reached the p99. Lists are now read 300 keys at a time; to the protocol that is only a late message.
A host with 5,000 steps asks every 2 s, and one with 10,000 every 3 s, so there a lost message costs about 9 s instead of 3.
The option that lost was a digest of each instance's keys, kept on both sides. It makes a round nearly free, but every change of a step's
place must update it, and it would save under 1% more.

**A fan-out of 10,000** made 22 commits of 800 to 4,200 records, which took 24 to 146 ms each to apply. A shard now puts at most
256 records in a commit, and children start 100 at a time. The parent's own 10,000 calls still take 0.15 s in one piece: an agent's
step cannot be sliced. Nor can decoding one large value.

`python benchmarks/large_sessions.py`, two alternating runs each. The time it took, and the worst turn of eight small sessions beside it:

| | first release | `98a9629` |
|---|---|---|
| a fan-out of 1,000 | 0.20, 0.21 s; 187, 154 ms | 0.22, 0.17 s; 112, 125 ms |
| cancelling it | 0.12, 0.13 s; 90, 98 ms | 0.18, 0.13 s; 58, 53 ms |
| a fan-out of 10,000 | 1.5, 1.9 s; 379, 441 ms | 1.9, 1.4 s; 261, 161 ms |
| cancelling it | 0.9, 1.1 s; 746, 588 ms | 1.5, 1.0 s; 175, 115 ms |
| 10,000 steps in a row (one run) | | 52 s; 72 ms |
| its next answer after both hosts are killed and restarted (2.5 s for 100 steps) | | 3.8 s |

## Memory

A working session of `peak`, by `tracemalloc`, in KB:

| | before | after | how |
|---|---|---|---|
| chats' own messages | 209 | 209 | |
| journals' values and timings; replies are shared with chats | 238 | 99 | a result points into the message that quotes it |
| the workload's decoded scripts | 149 | 57 | the planner drops a child's, and the child each step that it has taken |
| all else | about 150 | about 160 | |

Resident size went from 870 to about 600 KB. The third row is the benchmark's saving, not the runtime's.

**A tool's result was held twice**, in the journal and in the next prompt, but seldom as the same bytes: one is inside a JSON
object, the other inside a message. So the entry keeps 96 bytes from each end, and points at the message for the rest if that is found there
whole. It takes one search and one comparison. It misses results that the agent rewrites, cuts short or joins into a message twice
their size. Two options lost on paper. Reading values back from the ledger makes a fold or a resume wait for it. Compressing cold text saves
41% of the stand-ins' text at 2 ns a byte, on the process that is short of CPU.

Over 80 minutes of `peak` at scale 0.05 and speed 6, one host with about 450 working sessions was at 375 MB after 27 minutes, and 409 MB
at the end. That is about what the kept timelines add before they reach their 32 MiB; I did not trace it.

An ended agent's values are freed at once, since the log's tail can name its entries for minutes.

## Replay

An entry of `peak` replays in about 49 us, and takes 4.5 more to unpack. That profile is as flat, and nothing here aimed at it. A shard's
sessions all wait until the last has replayed. The cure is to let each go on by itself, those with a waiting result first; it is not built.
