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
| And cold prompts yield for at most 150 s | | | | 2.98 / 338 / 2,227 / 489 | |

The account is an integral, so the share of late steps settles at the allowance wherever admission can affect it. At the usual loads of the `gpu-` scenarios it is seldom overdrawn, so they are unchanged.

Up to here old tickets raised the strain to 0.7. On seeds 902 and 903 the trace then gave 2.98 and 3.02, because hosts see only about four fifths of its late steps. **The kept design** raises it to 1, and only on model servers, where that costs little. It gave 2.88 on both. With no strain from old tickets, seed 72 gave 3.2.

An allowance of 0.9% kept the slowdown of `shared-prefixes` at 1.4 in place of 10, but its short steps were then 3.12. It also gave 3.11 where one tool's calls are short or long at random, on 64 sandbox slots. That scenario has 2.2 to 2.6 with 0.75%, and 4.3 under 0.5.0. The promise won.

While one tenant has most of a pool, much smaller ones are spared the strain. Even so, the kind `coding` in `noisy-tenant` at scale 0.005 was refused 3,430 times, against 47 under 0.5.0. Its slowdown went from 1.44 to 1.50, and its short steps from 3.4 to 3.8.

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

Letting a new agent run on to its first step that is nearly sure to be long brought `gpu-peak` from 55 to 4.2. It gained nothing on the trace or the draws, and made 15% of short steps late on `gpu-prefixes`.

A limit on sessions that open idle was not built. It would have to refuse users of an idle fleet on a guess at whether they will ever speak, and [sessions that are never closed](strict-door.md) would keep it shut.

## The 30 draws

Those with long lines of tickets ran on the kept design, and the others just before its last changes. Release 0.5.0 ran again only on most of those that refuse sessions.

The last column is from after [the fix for idle crowds](bugs/idle-crowds-had-later-short-steps-than-before.md).

| Draw | With strain | Release 0.5.0 | Later |
|---|---|---|---|
| 60911 | 151.44 / 613 / 2,645 / 93.7 | 5.07 / 1,668 / 2,596 / 104.6 | 172.17 / 627 / 2,601 / 91.8 |
| 60912 | 1.89 / 322 / 1,133 / 29.9 | 2.22 / 474 / 1,092 / 21.9 | 2.00 / 319 / 1,134 / 29.5 |
| 60913 | 2.81 / 210 / 402 / 7.7 | 3.29 / 254 / 390 / 5.4 | 2.86 / 210 / 402 / 7.9 |
| 60914 | 1.17 / 14 / 1,230 / 2.2 | | 1.17 / 14 / 1,230 / 2.2 |
| 60915 | 1.20 / 6 / 849 / 2.0 | | 1.20 / 6 / 849 / 2.0 |
| 60916 | 3.58 / 26 / 3,397 / 2.9 | 3.79 / 23 / 3,407 / 2.6 | 3.62 / 26 / 3,386 / 3.2 |
| 60917 | 2.30 / 227 / 2,584 / 38.9 | 2.53 / 313 / 2,611 / 21.8 | 2.29 / 227 / 2,593 / 35.9 |
| 60918 | 459.62 / 535 / 426 / 220.1 | 1,226.55 / 396 / 764 / 24.3 | 412.86 / 515 / 417 / 219.6 |
| 60919 | 1.13 / 20 / 692 / 4.1 | | 1.13 / 20 / 692 / 4.1 |
| 60920 | 2.99 / 315 / 1,313 / 48.1 | 3.19 / 351 / 1,456 / 21.3 | 2.99 / 315 / 1,313 / 48.1 |
| 60921 | 2.46 / 41 / 1,535 / 1.6 | | 2.50 / 41 / 1,541 / 1.6 |
| 60922 | 1.45 / 320 / 2,581 / 17.7 | 1.66 / 360 / 2,758 / 15.5 | 1.47 / 310 / 2,581 / 17.5 |
| 60923 | 2.91 / 317 / 23,052 / 24.9 | 2.60 / 361 / 23,292 / 18.3 | 2.91 / 317 / 23,052 / 24.9 |
| 60924 | 2.94 / 22 / 20,806 / 1.4 | | 2.94 / 22 / 20,806 / 1.4 |
| 60925 | 1.20 / 11 / 1,531 / 2.5 | | 1.20 / 11 / 1,531 / 2.5 |
| 60926 | 1.26 / 301 / 7,304 / 103.8 | 1.27 / 305 / 8,875 / 3.7 | 1.26 / 302 / 7,325 / 103.7 |
| 60927 | 47.92 / 586 / 20,767 / 42.3 | 1.41 / 860 / 20,479 / 40.6 | 45.57 / 584 / 20,602 / 42.1 |
| 60928 | 1.20 / 316 / 233 / 3.5 | | 1.20 / 312 / 230 / 3.5 |
| 60929 | 1.54 / 1 / 13,248 / 1.8 | | 1.54 / 1 / 13,320 / 1.8 |
| 60930 | 2.70 / 226 / 1,369 / 3.5 | 2.75 / 220 / 1,357 / 3.5 | 2.70 / 226 / 1,369 / 3.5 |
| 60931 | 2.13 / 4 / 2,035 / 2.1 | | 2.13 / 4 / 2,035 / 2.1 |
| 60932 | 1.20 / 326 / 637 / 3.1 | 1.20 / 300 / 639 / 3.0 | 1.20 / 326 / 637 / 3.1 |
| 60933 | 1.55 / 7 / 1,026 / 2.5 | | 1.55 / 7 / 1,026 / 2.5 |
| 60934 | 2.62 / 27 / 597 / 3.5 | | 2.62 / 27 / 597 / 3.5 |
| 60935 | 1.51 / 122 / 627 / 3.8 | | 1.56 / 32 / 629 / 3.7 |
| 60936 | 1.58 / 228 / 7,108 / 14.5 | 1.73 / 304 / 6,360 / 7.9 | 1.58 / 228 / 7,108 / 14.5 |
| 60937 | 1.29 / 52 / 1,487 / 2.7 | | 1.29 / 52 / 1,487 / 2.7 |
| 60938 | 2.48 / 19 / 8,940 / 2.7 | 2.56 / 14 / 9,384 / 1.6 | 2.48 / 19 / 8,940 / 2.7 |
| 60939 | 1.52 / 9 / 425 / 2.8 | | 1.49 / 16 / 422 / 2.8 |
| 60940 | 1.37 / 6 / 1,098 / 2.2 | | 1.37 / 6 / 1,098 / 2.2 |
