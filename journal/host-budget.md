# A host's budget of memory and load

## The problem

Nothing held a host back until it had fallen behind, and nothing at all looked at its memory. A host that is killed for memory hands its sessions to hosts that are as full as it was, so they are killed too. [The architecture](../docs/architecture.md#a-hosts-budget) has the rules. This entry has the reasons and the runs.

## Memory

`benchmarks/cliff.py memory` gives three hosts 400 MB each, offers ever more sessions of 0.5 to 8 MB with uneven ids, and kills one host at second 60. The script kills a host that passes its limit, as the kernel would. These are single runs, side by side on four cores of a machine whose load was 60 to 90.

| | Admitted | Refused | Answered | Hosts killed for memory | Largest host |
|---|---|---|---|---|---|
| No budget | 584 | 0 | 128 | 27, and it never recovered | 573 MB |
| With it | 321 | 382 | 321 | 0 | 290 MB |

With the budget, the p99 of a call's delay stayed under 0.8 s. While one host was away, the other two admitted nobody, since each kept room for the loss of the other.

**A process's size says what it has needed, and not what it needs.** Python keeps the memory of sessions that have left. So the host weighs its sessions by their journals and agents, and learns the bytes for each unit of weight whenever the process grows. That was 1.3 to 2.1 here.

**Copies for a standby count as used, but refuse no session.** A host can do without them.

## Load

The load is the time in which the host's loop runs or waits for a core. [That alone is a poor signal](overloaded-hosts.md), because a busy host makes larger batches. So it refuses sessions only once the host also lags by 20 ms, where the older rule waits for 100 ms. Half of a lost host's load counts as inherited. That half is a guess.

## What went wrong

- The script first counted a host's workers three times. Two runs with the budget then ended in kills, and I suspected the standbys before I read the gauges.
- The first meter left out the forker, which holds the imported app.
- A fresh host with one small session had grown by its workers, and so measured 222 bytes for each unit. A large session could then never wake. A review caught that, and the figure now counts for at most 3 there.
- A session that was being read counted for nothing once the next review had passed.

## What is left

- The budget softens the cliff of load, and does not remove it. In one run each of `cliff.py load` on the final rules, the worst window's p99 was 5.2 s with it and 9.6 s without, and its median 0.62 and 0.73 s. The machine's own load was 40 to 65, which may explain as much. Two earlier pairs say less. Run one after the other, `cliff.py load` had a p99 of 11.6 s without the budget and 0.5 s with it, but the machine's own load had fallen in between. Side by side on four cores, both reached 20 s in the same window, probably because their ledgers and sandboxes were starved. All four runs were before the rule about lag.
- A takeover loads every working session, whatever the budget says. So the loss of two hosts at once can still be too much, and a cluster that has once passed its memory does not recover by itself.
- A working session can grow without being held back.
- The thresholds are not tuned.
