# Scenarios that nobody tuned to

`aware` was tuned on the bundled scenarios, and its gain did not carry over to other engines and workloads. So a
policy is now also judged on scenarios that are drawn from a seed. [The ranges](../docs/reports.md#drawn-scenarios) are frozen.

## Decisions

- **The load is a multiple of the roofline's.** A range of session counts would leave most draws idle or hopeless. The
  roofline's load of the first 60 draws runs from about 20 sessions to over 5,000.
- **Caps are multiples too,** of the turns at work at the roofline. No one number of turns suits two draws.
- **Step times are three fitted sets, each coefficient varied by up to 40%.** Five independent wide ranges would
  describe machines that do not exist. Servers have at least 64 slots, since with fewer the fixed time of a step holds a
  fleet far below its roofline, and nearly every load would be an overload.
- **Cost is bounded by taking servers away, and only then by drawing again.** Drawing again favours cheap workloads. It
  happened in 2 of the first 60 draws. Their bounds run from 48,000 to 991,000 steps, and the sandboxes bind in 14.
- **Each choice is a SHA-256 hash of its own name,** cut to three digits. Python promises a stable sequence only for
  `random()`, and in one shared sequence a new key would move all the later ones.
- **The fleet and the load do depend on the load generator's samplers,** because the mean turn is sampled from real
  plans. A closed form has no good value for the longest of a turn's dependent agents. A test pins the digests of the
  draws, so a change there cannot pass unseen. Forty whole draws were the same on Python 3.11.7 with NumPy 2.4.6 and on
  Python 3.14.8 with NumPy 2.6.0.
- **A server always holds the longest chat that the ranges allow,** so no seed of the sessions makes a run fail.

## A first look

These are simulated, on one seed each, at commit c8c5bcc: `stoker draws 13,17,31,32,52,59`. The six were chosen
among the cheapest of the first 60, so they are no fair sample. Cells are `slowdown.p99` / `short_steps.p99` / turns an hour.

| draw | engine and load | `aware` | the best peer | `pooled` | outcome |
|---|---|---|---|---|---|
| 13 | batched with a tier, 0.86 | 3.05 / 1.4 / 1,675 | `sticky@1x` 5.48 / 1.9 / 1,547 | 2.96 / 1.2 / 1,710 | beats by 1.80 |
| 17 | batched, 1.34 of the sandboxes | 3.83 / 1.2 / 4,312 | `blind` 6.81 / 1.1 / 3,692 | 5.61 / 1.1 / 4,343 | beats by 1.78 |
| 31 | batched, 1.02 | 6.77 / 3.1 / 3,688 | `sticky@2x` 6.51 / 57 / 3,668 | 5.03 / 76 / 3,919 | misses, 0.96 |
| 32 | batched, 1.95 | 41.1 / 36 / 5,400 | `sticky@1x` 16.2 / 70 / 5,688 | 7.84 / 16 / 9,396 | loses, 0.39 |
| 52 | batched with a tier, 1.74 | 9.28 / 2.8 / 2,425 | `sticky` 8.27 / 3.1 / 2,441 | 6.77 / 2.5 / 2,781 | loses, 0.89 |
| 59 | lane, 1.79 | 21.9 / 3.3 / 6,948 | `sticky@1x` 7.67 / 52 / 6,540 | 4.39 / 24 / 10,728 | loses, 0.35 |

The smallest cap that was tried, `1x`, was the best peer in three draws, so the default now also has `0.5x`. A run took 35 to
480 s on a shared, busy machine. The dearest draws have 7 to 20 times the steps of these.

On the five batched draws, the roofline from the distributions was within 12% of the one that `pooled`'s run reported:
2,795 against 2,693 turns an hour, 6,210 against 6,007, 5,321 against 4,768, 12,683 against 13,527, and 3,220 against 3,223.
