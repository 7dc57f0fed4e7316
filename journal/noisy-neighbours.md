# Where the promise beside a noisy tenant stands

The goal is that beside each kind of noise another tenant's turns stay within three times their usual time at p99, and that no host is deposed. It held in every run below but one, beside a tenant that fills the ledger.
The causes and the designs are in the entries on [connections](connection-bursts.md), [large values](large-values.md) and [fan-outs](brief-steps.md).

A turn is three 20 ms steps. The machines were virtual, with six or eight cores, and ran nothing else. Their hypervisors were busy at times, which shows in the usual p99. A ratio is to the same run's usual p99, and is about a fifth higher against its median.

## Scripts that play both tenants in one process

These are the scripts that first showed the faults, unchanged, on ab52bd5. Each cell has the worst phase's p99, the usual p99 in ms, and their ratio. All runs exited 0, and no host was deposed.

| Noise | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| A tool that crashes its worker | 132, 98: 1.3 | 188, 160: 1.2 | 117, 85: 1.4 |
| Fan-outs of 5 and then 20 x 9,999 | 234, 125: 1.9 | 199, 103: 1.9 | 173, 90: 1.9 |
| A fan-out of 20 x 9,999 | 219, 106: 2.1 | 194, 102: 1.9 | 197, 90: 2.2 |
| A tenant fills the ledger | 271, 109: 2.5 | **567, 129: 4.4** | 230, 143: 1.6 |
| A body of 16 MiB of nested lists | 126, 106: 1.2 | 157, 115: 1.4 | 157, 132: 1.2 |
| A slow replay as a session wakes | 170, 103: 1.7 | 110, 92: 1.2 | 111, 101: 1.1 |
| A slow replay at a drain | 242, 110: 2.2 | 133, 108: 1.2 | 191, 105: 1.8 |
| Slow readers and uploads | 218, 125: 1.7 | 153, 136: 1.1 | 200, 95: 2.1 |
| The same, after 8,000 followers | 220, 139: 1.6 | 197, 107: 1.8 | 187, 124: 1.5 |

Two scripts with a tool that blocks also held three times each, and print no percentile. The other 29 runs of the scripts for wrong answers and model servers exited 0 on the same commit.
In a rehearsal on 32e68c2 the ratios were 1.2 to 2.1, but 4.1 for the full ledger.

I ran the full ledger three more times with twelve more neighbours in a process of their own. Those had 2.2, 2.9 and 2.8 (224, 291 and 275 ms), and the script's own had 1.5, 2.2 and 2.7.
So this miss is the ledger's, and not a stall of the script.

## A neighbour in its own process

`python benchmarks/noisy_clients.py --seconds 6` on d2a15ce, one run of each of its 38 cases. No host was deposed.

| Ratio | Cases |
|---|---|
| 2.1 to 2.5 | `slow-sessions` 2.5, `middling-results` 2.4, `long-chats` 2.3, `replay` 2.3, `large-results` 2.2, `quick-readers` 2.1 |
| 1.6 to 2.0 | `heavy-sessions`, `listings`, `pipelined`, `fan-out`, `followers`, `sends`, `ledger-full`, `tiny-events` |
| Up to 1.5 | The other 24 |

One machine had a usual p99 of 156 to 236 ms for six cases, which flatters them: `status`, `chats`, `text`, `slow-readers`, `timelines` and `fan-out`. So did another for `slow-headers`.
On earlier commits, with a usual p99 of 90 to 125 ms, `text` had 1.6 to 2.8, and `fan-out` had 2.3 to 3.2 before tools' workers got a lower priority.
