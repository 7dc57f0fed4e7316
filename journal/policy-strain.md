# Admission that steers by the promise

Every figure is one run in the rig, with `run.drain_s=600`. A cell is short steps at p99 / longest stall in seconds / turns an hour / slowdown p99. Seeds 72 and 73 and the draws were tuned on.
The scale is 0.01, which is four servers, or 0.02 for the trace and the usual loads. "Twice" doubles `load.sessions`, and "ramped" adds `load.ramp_s=1500`.

## The problem

[Earlier designs](policy-stalled-turns.md#the-bound) changed the order of the held turns, and showed that no order keeps both progress and the 3x. The other lever is to admit fewer sessions. A review tried a fixed rule, which refused while any turn was held or demand was over 85% of the limit. It kept the 3x in ten runs of ten, but raised the slowdown of `gpu-prefixes` at its usual load from 7 to between 14 and 24. Switching that rule on and off was worse than having none.

## Admission

| Design | `launch-day` | `gpu-prefixes`, twice, ramped | `gpu-peak`, the same | `gpu-trace`, the same | `gpu-prefixes`, usual |
|---|---|---|---|---|---|
| Only the bound on holds, with a drain of 900 s | 5.8 / 333 / 1,485 / 10.5 | | | | |
| The strain is always 0 | | | | | 2.3 / 299 / 2,462 / 7.3 |
| The strain is always 1 | 2.9 / 176 / 1,034 / 52 | 2.2 / 105 / 1,138 / 108 | | | |
| The strain follows an account of late steps | 2.9 / 217 / 1,054 / 54 | 2.8 / 298 / 1,140 / 110 | 35.7 / 426 / 610 / 18 | | 2.3 / 299 / 2,462 / 7.3 |
| And held agents count against a ceiling | 3.01 / 217 / 1,040 / 49 | | 1.2 / 300 / 682 / 21 | 3.1 / 733 / 2,122 / 408 | 2.3 / 299 / 2,462 / 7.3 |
| And old tickets add strain, and 0.75% is allowed in place of 0.8% | 2.95 / 217 / 1,036 / 51 | | | | |
| And the limit's peaks are ignored | 2.85 / 217 / 1,018 / 50 | | | 2.97 / 392 / 2,184 / 517 | 2.3 / 299 / 2,462 / 7.3 |
| **Kept:** and cold prompts yield for at most 150 s | | | | 2.98 / 338 / 2,227 / 489 | |

The account is an integral, so the share of late steps settles at the allowance wherever admission can affect it. At the usual loads it is never overdrawn, so they are unchanged.

My first guess was that the account alone would do. On `gpu-peak` it failed, because a held turn makes nothing late until minutes later. The account read 0 while admission piled up five times the limit.

I also took the trace's long stalls for holds. They were in the controllers' queues of cold prompts.

`launch-day` loses 30% of its turns an hour but only 14% of its steps. Holding had favoured its small turns over its large ones, and admission cannot tell them apart. For the same reason its slowdown is five times as high: a brief first turn waits at admission as long as a long one.

## When admitted sessions alone ask for too much

The draws, and the `gpu-` scenarios with no ramp, open all their sessions before any has worked. Refusing later cannot help them.

| Design | Draw 502 | Draw 511 | Draw 60911 | `gpu-prefixes`, twice |
|---|---|---|---|---|
| Release 0.5.0 | 2.3 / 724 / 2,966 / 39 | 2.9 / 2,528 / 779 / 100 | 5.1 / 1,668 / 2,596 / 105 | 12 / 3,128 / 1,157 / 123 |
| Every turn cuts in after 320 s | 612 / 423 / 902 / 55 | | | 484 / 1,563 / 950 / 83 |
| And waits again at its very next step | 114 / 303 / 2,842 / 48 | | | 2,996 / 437 / 1,020 / 131 |
| Or at its long steps and new agents | 46 / 320 / 3,020 / 48 | 1,264 / 509 / 846 / 62 | 395 / 619 / 988 / 117 | 892 / 447 / 888 / 109 |
| And cutting in gets 20% of the servers' time | 75 / 320 / 2,944 / 48 | 639 / 1,976 / 507 / 108 | 566 / 1,150 / 1,933 / 137 | 1,023 / 550 / 996 / 114 |
| Or 7% | | | 207 / 1,505 / 2,320 / 139 | |
| 20%, and none once the line is a minute behind | | 4.2 / 2,612 / 1,028 / 98 | 326 / 1,622 / 2,398 / 125 | 962 / 2,036 / 1,126 / 126 |
| **Kept:** and new turns then wait behind the stalled ones | | 1,018 / 852 / 779 / 75 | 180 / 629 / 2,585 / 83 | 175 / 1,307 / 1,229 / 83 |

**No scheduler keeps six minutes on draw 60911.** About 1,200 turns wait, and a context takes about 3 s to compute. The caches hold about 150. One step for each turn every 320 s therefore needs about 10 s of prefill a second, on five servers.

The kept design has the throughput of 0.5.0, and stalls that are a third to a half as long. Its price is in short steps. A turn's first step is often short, so making new turns wait makes 4 to 37% of short steps late, where 0.5.0 let them pass and froze the line. We chose that nobody starves.

Charging the forced holds to the budget of late steps made draw 502 worse, at 208 / 324 / 2,405 / 49. With fewer chosen holds the pool ran over its limit, and more were forced.

A limit on sessions that open idle was not built. It would have to refuse users of an idle fleet on a guess at whether they will ever speak, and [sessions that are never closed](strict-door.md) would keep it shut.
