# The benchmark: figures that cannot flatter the runtime

## The problem

A benchmark that ships with a runtime tends to believe it. Ours has to judge five safety promises under
SIGKILL, and a p99 over tens of millions of steps, while the code that takes its notes runs inside the
processes whose CPU it measures.

## One plan, four players

A session's work is a pure function of the seed and the session's number (`plan.py`), and seat `s` is taken by
sessions `s`, `s + N`, and so on. A single shared generator would have been simpler, but then the work would
depend on which session finished first, and so on the policy. The agents' logic is written once (`script.py`)
and played by Stoker, by the peers' driver and by the sequential reference. The policy's queueing model reads
the same plan. Planning costs about 4 us a step.

The plan of a turn travels in the user's message. The alternative, to draw it again
from the seed inside the agent, makes messages unrealistically small and needs the scenario on every host.

All kinds of session use the same two agent names. Real apps would differ there, and a policy may learn from
names; withholding them is the harder test.

## Records

| option | why not, or why |
|---|---|
| The runtime's counters and timelines | They are what is being judged |
| JSON lines, flushed each row | A system call a row, three rows a step, on a 250 us budget |
| Buffered files | SIGKILL loses the tail, and a lost delivery looks like an early start |
| **Fixed rows in memory-mapped files** | No system call, and the kernel keeps them through SIGKILL. The time is the last field, so a torn row is recognised. `Table.add` is 0.6% of a host's profile in `no-op` |

A step leaves about 115 bytes. Analysis is numpy over sorted arrays, split by session number across processes; no
check spans two sessions.

## What the checkers needed

- **`two_values` is blind to deterministic tools.** Two runs of a step give the same text, so a runtime that
  delivered both would pass. Each tool result now carries a stamp of its attempt, which the answer ignores.
- **A second run is not a lost value.** A cut-off instance may run a settled step late, harmlessly. The
  evidence of loss is an agent that *waited* for the second run. The first version took an incarnation's first
  delivery to have waited for ever, which would have blamed a stale run; agents now record their birth.
- **`two_holders` needs the fence as a label.** From starts alone, a legal move from A to B and back looks like
  a stale holder. The checker does not trust the fence to be right: two sandboxes under one fence are two holders.
- **Clients read their answers again** when a run has faults. Otherwise a lost session that was never used
  again would go unseen.
- **Stalls run from acceptance to the last value**, as the workflow saw them. Measured at the client, a 40 s
  `split` that cuts off the client would be charged to a cluster that was working. Turn time still counts it.
- **Overhead takes the runtime's word** for time at the gate and in local queues, since nobody else can see
  it. `overhead_ms.p99_with_waits` is published beside it.

Each checker has a test in which it fires, and one for its nearest innocent case.

## Wrong guesses

- Early real runs showed 500 ms pauses on every host and an overhead p99 of 250 ms. It was the benchmark: the
  stand-ins' text corpus was built on first use, inside an agent.
- `no-op` first sized itself to 11 hosts, since its guessed step rate is unbounded, and got 1,920 steps per
  CPU-second against 3,780 on two. Load that only the runtime limits now gets the fewest processes.
- Turning SIGTERM into SIGINT did nothing under `&` in a script, where SIGINT is inherited as ignored.
- An attempt with no recorded end was cut off at the next fault on *any* instance. In `chaos` that turned a
  healthy ten-minute test run into a stall of 207 s. Only a fault on its own instance ends it now.
- A perfect cache was expected to show a hit rate of 1. Only whole blocks are reused, so `peak` tops out near
  0.98. The denominator stays as the contract has it.

## The harness's own cost

`all-busy --scale 0.1` on real processes, 3,650 steps a second, on a busy machine: the load generator took 0.13
cores and the stand-in model servers 1.4 (0.75 ms a request, mostly sockets and wake-ups; the profile is flat).
So whole `peak` needs about 3 cores of harness, and whole `all-busy` about 11. With the runtime's share that is
more than one 32-core machine has, which is why `stoker remote-bench` exists.

`--sim` costs about 1.2 ms a step, nearly all in the production code. The garbage collector was the one large
item: 5.6 of 33.2 CPU seconds with the default thresholds, and 0.6 of 29.3 with raised ones.

## Many machines

The driver pulls records twice a second. Fetching them at the end would lose all of a destroyed machine's, and
every step that it had delivered would look started early. Each pull also reads that machine's clock offset,
by which its records are corrected. See [scaling-out.md](scaling-out.md) for what the first version got wrong.

## Scenario files as people save them

Of 29 variants of `chaos.toml` and 32 of a trace, none was misread. Byte-order marks and Windows line ends are
read. Whole numbers written as `3e4` or `"5"` were rejected and are now read. The rest are refused with the key or the
position.
