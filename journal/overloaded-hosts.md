# A host that is short of CPU

This was the first rule. [The budget](host-budget.md#load) has since lowered its threshold, and applied it to turns.

**The problem.** The door knew only of the pools. Hosts that were offered several times what they could do admitted nearly all of it, and every step then waited 5 to 6 s for its host.

**The rule.** A host is *behind* if, for a second, most of its timers were over 100 ms late, or an ordinary worker never ran out of work. It then limits its working sessions to 95% of those that it has, and raises
that by 3% a second once it has caught up. The limit is at least 256, and a tenant with under half of an equal share is always let in. A takeover does not count, since it takes all spare time on purpose.
Nothing is measured on a step's path. Use of CPU would have been no signal: the hosts used 95% of their core at every load that I checked, and got more done only by making larger batches.

`benchmarks/overload.py`: two hosts and their workers share one core, and a session asks for two steps a second. Single runs of 40 s, on a shared VM whose load was 5 to 25.

| timers count as late after | sessions offered | steps a second | overhead p50 / p99, s |
|---|---|---|---|
| no limit | 3,600 | 1,438 | 5.8 / 9.3 |
| 30 ms, or a worker that is behind at most ticks | 900 | 1,029 | 0.55 / 1.2 |
| | 3,600 | 758 | 0.73 / 2.3 |
| **100 ms** | 900 | 1,377 | 0.63 / 1.8 |
| | 2,200 | 1,506 | 2.4 / 5.8 |
| | 3,600 | 792 | 2.1 / 10.0 |
| 250 ms | 3,600 | 1,311 | 5.2 / 13.1 |

In no run was a host deposed, a step repeated or an answer wrong.

**The limit buys shorter waits with throughput.** I had expected it to be free. But a host is most efficient when it is far behind, and the first threshold gave up over a quarter of its steps.
At five times the capacity the chosen one still loses 45%. I have not found out why. All those sessions arrive within 30 s and are equally long, so the likely cause is that too many get in,
end together, and leave a gap that the limit is slow to refill.
