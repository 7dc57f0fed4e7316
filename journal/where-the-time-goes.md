# Where the time goes on the production path

**The released runtime holds a tenth of `production` on 32 cores, and takes 6.8 times the cores of `peak` for it.** Live text is the limit. At the whole size, text is over 250 ms late within 20 s, and words are lost within two minutes. No answer was wrong in any run. [With text pushed](#with-text-pushed), it holds 0.22, and takes 2.3 to 3.2 times the cores of `peak`.

The whole size has since run [on many machines](production-on-machines.md), and that entry has its tables.

The baseline is commit **`7be8e360`**, which is the released `51adda3d` with only the benchmark added. [The benchmark's entry](production-benchmark.md) says how it works.

## The questions

They need 32 cores that nothing else is using, so one such VM was borrowed for them three times, for 54 core-hours in all.

1. What is the largest `production` that the released runtime holds with its text on time, and where does the time go there?
2. What happens at the whole size of 40,000 sessions?
3. How many times the cores of `peak` does it take, at the same size?
4. The same for `production-mixed`.
5. Once live text is pushed and schemas are made once, what does the same size cost, and what is the largest that holds?

## The baseline

One VM ran everything, the stand-ins and viewers too. It had 32 AMD EPYC cores of family 25, 64 GiB, Python 3.11 and etcd 3.5.16. Other tenants took 1 to 9% of its cores. **Each figure is from one run.** So the machines of this table are processes, and its network is loopback.

```sh
stoker bench production --scale 0.1 --seed 4402 --set run.warmup_s=270 --set run.measure_s=60 --set run.drain_s=0 --set 'load.bursts=[]' \
    --set cluster.hosts=10 --set cluster.model_nodes=8 --set cluster.standins=4 --set cluster.generators=6
```

| | `peak`, 0.1 | `production`, 0.1 | 0.12 | 1 | `production-mixed`, 0.05 |
|---|---|---|---|---|---|
| Sessions | 4,000 | 4,000 | 4,800 | 40,000 | 2,000 |
| Hosts, and model nodes | 2, 1 | 10, 8 | 10, 10 | 11, 8 | 8, 6 |
| Window, s | 270 to 330 | the same | the same | 0 to 120 | 270 to 330 |
| Valid | yes | yes | **no** | **no** | yes |
| Steps a second | 587 | 579 | 712 | 1,409 | 210 |
| Watched tokens a second | 0 | 82,800 | 101,800 | 187,000 | 29,000 |
| Token lag, p50 and p99, ms | | 74, 220 | 91, **319** | 827, **5,253** | 21, 73 |
| First token, p50 and p99, s | | 0.73, 2.6 | 0.80, 2.5 | 2.1, 13.9 | 8.3, 57 |
| A step's overhead, p50 and p99, ms | 16, 46 | 48, 228 | 53, 325 | 388, 8,156 | 24, 157 |
| Short steps, p99 | 1.73 | 2.71 | **3.13** | **20.8** | **9.2** |
| Replies with wrong text | | 0 | 0 | **381** | 0 |
| Cores of Stoker and its ledger | 2.63 | **18.0** | 18.7 | 21.2 | 14.4 |
| Cores of the stand-ins and viewers | 0.25 | 5.5 | 5.9 | 6.4 | 3.3 |
| Memory, GB | 3.3 | 12.9 | 11.7 | 19.8 | **39** |

`peak` ran while `production-mixed` was building its histories on about seven other cores. `production-mixed` was tried at one size only. Its text had room to spare, but twice its memory would not have fitted.

### How long it took, beside the limit

This is `production` at 0.1. The runs are too short for the longest turns, so the turns here are the 40 that ended in the window.

| Phase | The limit, and how it is counted | Half | 90% | The last | Long tail | Why the last were last |
|---|---|---|---|---|---|---|
| Opening 4,000 sessions | 0.6 s, at the 7,000 keys a second that a ledger took on other machines | 2.0 s | 3.8 s | 4.4 s | 0.6 s | Waiting for others. Each opening makes a TLS connection. `peak` took 3.0 s |
| Giving them histories | 35 s: 28 million tokens over 40 prefill lanes | 33 s | 61 s | 69 s | 8 s | Waiting for others, since the harness plays four for each server at once |
| A turn: its planner wakes | 12 ms, for one commit in `peak` | 0.23 s | 0.35 s | 0.52 s | 0.17 s | Not traced. `peak` takes 0.024 s at the median, with no history, tools or TLS |
| Its first token is shown | 0.07 s: the brief's prefill and a token, if the chat were cached. About 0.5 s, cold | 1.1 s | 1.7 s | 8.5 s | 6.8 s | Waiting for others. The last had its request in 0.5 s, and its call started after 8.2 s |
| Its answer, over its floor | 1, which is 249 s at the median | 1.025 | 1.035 | 1.09 | | Not traced for single turns. `peak` has 1.008, 1.013 and 1.015 |

The first token here is that of turns asked in the window, when the load was highest. The first table counts every turn that overlaps it.

| Single requests | The limit | Typical | Slowest 1% | `peak` |
|---|---|---|---|---|
| A token, from its making to its viewer | Under 1 ms, for three hops on loopback | 74 ms | 220 ms | |
| A step reaches its server | Under 1 ms | 16 ms | 147 ms | 3.4, 23 |
| It waits in Stoker's queues | 0 | 0 | 579 ms | 0, 0 |
| It waits in the engine's | 0 | 0 | 778 ms | 0, 459 |
| Its result reaches its agent | About 2 ms, for one replicated sync (estimated) | 28 ms | 141 ms | 12, 35 |

Of all steps' time, 96.7% was warm service, 1.2% the engines' queues, 0.9% commits, 0.6% dispatch, 0.4% Stoker's queues and 0.3% slower service. The slowest 1% of short steps lost 56% of their time in engines' queues and 31% in Stoker's, and only 7% to dispatch and commits. So **the CPU decides how large a fleet fits, and the queues for prefill decide its tail.** Old chats come back cold, and the servers take no hints: the run prefilled 1.17 times the least, where `peak` did 1.03.

### Where the cores went

These are from the kernel's counters over the window. Sending is the kernel's time, which is mostly sockets.

| The whole VM | Computing | Sending | Waiting for disk | Stolen | Idle | MB/s sent, and written |
|---|---|---|---|---|---|---|
| `production`, 0.1 | 60% | 13% | 1.5% | 4% | 21% | 191, 27 |
| `production`, 1 | 73% | 13% | 0.7% | 1% | 12% | 230, 39 |
| `production-mixed`, 0.05 | 47% | 14% | 2.4% | 2% | 35% | 102, 29 |

| Role, at 0.1 | Cores | In the kernel | Its busiest process | Processes waiting for a core | `peak` | The rest of its time, it waits for |
|---|---|---|---|---|---|---|
| Hosts and their workers | 10.2 | 1.06 | 0.83 | 1.6 | 0.90 | Hardly anything: polls take whatever CPU is free |
| Model nodes | 5.0 | 0.79 | 0.65 | 2.0 | 0.28 | A core, and then tokens |
| Ledger | 2.3 | 0.79 | 1.31 | 0.2 | 1.04 | Requests |
| Sandbox nodes | 0.46 | 0.04 | 0.21 | 0.1 | 0.40 | Tools' sleeps |
| Viewers | 3.0 | 0.32 | 0.55 | 0.3 | 0.03 | Text |
| Stand-ins | 2.5 | 0.82 | 0.63 | 1.0 | 0.22 | Their next step, and a core |

The limit for the cores is about 2.9. That is `peak`'s 2.63, and 3.2 µs for each token, which nginx took on another machine to pass on events of four tokens. The run took **6.2 times that**. Above `peak`, it spent **186 µs a watched token**, with tools, TLS and waking counted in. The ratio of 6.8 flatters the baseline, since a tenth of `peak` costs twice as much a step as the whole does.

### The whole size

It opened 40,000 sessions in 50 s, and built their histories in 208 s. The load then rises for about five minutes, towards 800,000 tokens a second. The run was stopped after two.

| Seconds | Tokens a second | Lag, p99, ms | Overhead, p99, ms | Short steps, p99 over warm time |
|---|---|---|---|---|
| 0 to 10 | 14,000 | 96 | 323 | 2.8 |
| 10 to 20 | 63,000 | 252 | 660 | 3.0 |
| 30 to 40 | 142,000 | 1,070 | 2,168 | 5.2 |
| 70 to 80 | 253,000 | 3,584 | 6,272 | 15 |
| 110 to 120 | 297,000 | 4,892 | 6,717 | 24 |

The machine was full, and the stand-ins were 0.4 s late too. Model nodes paused for up to 4.3 s, so hosts took instances for lost 650 times. 386 steps ran again, and 381 replies were left wrong on their viewers' screens. Steps lost 22% of their time to dispatch and commits.

### `production-mixed`

Its histories took 508, 912 and 1,018 s, against a limit of 625 s of prefill. A planner with 2 MB took 0.82 s to wake at the median. Its first token took 8.1 s, of which **6.3 s is the prefill of its cold chat**. Those prefills used 60% of the lanes, and the slowest short steps lost 51% of their time in engines' queues, 22% in Stoker's, and 20% to misses of their own. One turn stalled for 219 s, which was not traced. So this scenario needs a cache tier or a policy before it needs a faster host.

Hosts started 1,473 agent workers in it, and 206 in `production`, where `peak` starts two. That was not traced either.

## With text pushed

This is commit **`919625c7`**, with the same command and defaults, on another VM with the same model of processor. It was not played in turn with the baseline, and a small Python loop ran 1.5 times as fast on it as on the baseline's VM, in one reading each. So trust the ratios to `peak` more than the cores. Each figure is from one run. The two runs of `peak` were beside the runs at 0.1 and with one agent watched.

| | `peak`, 0.1 | `production`, 0.1 | `peak`, 0.22 | `production`, 0.22 | 0.22, one agent watched | 0.3 | 1 |
|---|---|---|---|---|---|---|---|
| Hosts, model nodes, stand-ins, generators | defaults | 4, 3, 2, 6 | defaults | 7, 6, 7, 5 | 4, 3, 4, 3 | 9, 7, 9, 7 | 9, 7, 8, 7 |
| Valid | yes | yes | yes | yes | yes | **no** | **no** |
| Steps a second | 587 | 581 | 1,250 | 1,243 | 1,224 | 1,660 | 1,483 |
| Watched tokens a second | 0 | 83,000 | 0 | 175,600 | 31,000 | 234,500 | 194,700 |
| Token lag, p50 and p99, ms | | 88, 170 | | 64, 134 | 117, 227 | 152, **450** | 291, **1,358** |
| First token, p50 and p99, s | | 0.61, 2.7 | | 0.52, 2.0 | 0.53, 2.2 | 0.82, 2.8 | 0.86, 3.6 |
| A step's overhead, p50 and p99, ms | 15, 45 | 51, 372 | 17, 42 | 27, 116 | 78, 673 | 112, 665 | 190, 2,400 |
| Short steps, p99 | 1.74 | 2.53 | 1.67 | 2.31 | **3.1** | **3.36** | **6.1** |
| Replies with wrong text | | 0 | | 0 | 0 | 0 | 0 |
| Cores of Stoker and its ledger | 3.03 | 7.06 | 4.02 | 12.8 | 9.3 | 14.1 | 13.8 |
| Over `peak`'s | | **2.3** | | **3.2** | **2.3** | | |
| Above `peak`, µs a watched token | | 49 | | 50 | | | |
| Cores of the stand-ins and viewers | 0.26 | 3.6 | 0.43 | 8.3 | 5.3 | 9.5 | 7.1 |
| Memory, GB | 4.9 | 8.9 | 6.5 | 16.0 | 11.5 | 20.5 | 24.8 |

The aims were 2.5 times `peak` with every agent watched, 1.9 with one, and 20 µs a token with a lag under 100 ms. Only the first is met, and only at 0.1, where `peak` is dear. **The largest valid size rose from 0.1 to 0.22.** The whole size, over its first 100 s, was late from 17 s on. It reached 364,000 tokens a second with no wrong text and no step repeated.

- **The stand-ins were saturated at 0.1 and with one agent watched,** where they were 50 to 60 ms late at p99, and so were the model nodes in the second. Those runs' lags and overheads are partly the layout's. A stand-in process carries about 28,000 tokens a second on time, and the default layout gives it 70,000.
- **Choosing one agent saves less than it should.** With 18% of the tokens shown, the stand-ins still used 3.9 cores and the model nodes 2.8. It looks as if the other agents' calls are still streamed from the engines. I did not confirm that.
- **`peak` is not as it was.** At 0.1 it took 3.03 cores and 4.9 GB, against 2.63 and 3.3. The hosts grew from 0.90 to 1.22 cores, probably because tenants now have their own agent workers.

### At 0.22

| Phase | The limit | Half | 90% | The last | Long tail | Why the last were last |
|---|---|---|---|---|---|---|
| Opening 8,800 sessions | 1.3 s | 7.5 s | 12.1 s | 13.7 s | 1.6 s | Not traced. At 0.1 it took 16.6 s on four hosts, and the baseline 4.4 s on ten |
| Giving them histories | 35 s | 32 s | 57 s | 66 s | 9 s | Waiting for others, as before |
| A turn: its planner wakes | 12 ms | 0.10 s | 0.15 s | 0.36 s | 0.21 s | Not traced |
| Its first token is shown | 0.07 s, or about 0.5 s cold | 0.83 s | 1.3 s | 19.0 s | 17.7 s | Waiting for others. The last opening call started after 18.4 s, and the longest wait in Stoker's queues was 18.2 s |
| Its answer, over its floor (87 turns) | 1, which is 252 s at the median | 1.020 | 1.029 | 1.047 | | Not traced for single turns |

| Single requests | Typical | Slowest 1% |
|---|---|---|
| A token | 64 ms | 134 ms |
| A step reaches its server | 9 ms | 77 ms |
| It waits in Stoker's queues | 0 | 223 ms |
| It waits in the engine's | 0 | 660 ms |
| Its result reaches its agent | 17 ms | 60 ms |

Of all steps' time, 97.9% was warm service. The slowest 1% of short steps lost 55% of their time in engines' queues, 34% in Stoker's, and 5% to dispatch and commits.

| The whole VM | Computing | Sending | Waiting for disk | Stolen | Idle | MB/s sent, and written |
|---|---|---|---|---|---|---|
| 0.22 | 52% | 16% | 1.6% | 2% | 29% | 352, 36 |
| 0.3 | 57% | 18% | 1.3% | 4% | 20% | 445, 41 |
| 1 | 50% | 17% | 1.7% | 8% | 23% | 236, 41 |

| Role, at 0.22 | Cores | In the kernel | Its busiest process | Processes waiting for a core | `peak` |
|---|---|---|---|---|---|
| Hosts and their workers | 5.7 | 0.70 | 0.69 | 0.4 | 1.77 |
| Model nodes | 4.2 | 0.80 | 0.73 | 0.2 | 0.46 |
| Ledger | 2.2 | 0.78 | 1.13 | 0.1 | 1.18 |
| Sandbox nodes | 0.68 | 0.05 | 0.30 | 0.1 | 0.59 |
| Viewers | 2.9 | 0.30 | 0.61 | 0.1 | 0.06 |
| Stand-ins | 5.4 | 1.92 | 0.84 | 0.2 | 0.38 |

The limit for the cores, counted as before, is 4.6, and the run took **2.8 times that**. Of the 50 µs a token above `peak`, hosts take 22, model nodes 21 and the ledger 6.

## What stands in the way

1. **The whole size does not fit 32 cores.** At these costs it needs about 50 for Stoker and 35 for the stand-ins and viewers. It needs several machines. `remote-bench` has been given the keys, but has not been run with them.
2. **Text is late once about 24 cores are busy.** At 0.3, eight processes were waiting for a core while a fifth of the VM was idle. The baseline's runs show the same. I did not find whether that is the guest's scheduler or the VM's host.
3. **Every token is an event from the engine.** The adapter asks for no `stream_interval`, which costs the model nodes and the stand-ins alike.
4. **The tail is prefill.** Cold chats queue in the engines and in Stoker, and one opening call waited 18 s. The runs are too short to give the p99 of slowdown, which needs about an hour.
5. **The meter's samples thin out at a run's end** when there are many workers, so the last slice reads low. That understates the window's cores by about 2% here, and by 6% in `production-mixed`.

## The two versions in turn

The baseline and commit `7b8a02fb` were played alternately, three times each, on one machine of 32 AMD EPYC cores that ran nothing else of ours. The command is among [the earlier figures](figures-before-0.6.0.md#the-production-path). Its window is early, at 52,000 watched tokens a second, where the runs above had 83,000. Other tenants starved the third pair: its cores waited 1,447 and 1,024 s in all, against 184 to 211 and 2 to 9 in the others.

| | Baseline | With text pushed |
|---|---|---|
| Valid | yes, yes, **no** | yes, yes, yes |
| Steps a CPU-second | 21.3, 20.8, 27.2 | 52.8, 55.8, 44.6 |
| Cores of Stoker and its ledger | 18.8, 19.4, 13.6 | 7.7, 7.2, 9.0 |
| Of those, hosts | 11.0, 11.2, 8.3 | 3.6, 3.4, 4.3 |
| Model nodes | 5.1, 5.3, 3.5 | 2.0, 1.9, 2.4 |
| Token lag, p50, ms | 41, 45, 339 | 48, 47, 60 |
| Token lag, p99, ms | 108, 128, 977 | 82, 79, 135 |
| A step's overhead, p99, ms | 189, 203, 1,297 | 58, 50, 105 |
| Short steps, p99 | 2.8, 2.3, 6.3 | 2.3, 2.6, 2.6 |
| Violations | 0 | 0 |

**A step takes 2.5 times less CPU,** by the medians. The typical token is a few milliseconds later, since text is read and pushed on ticks. The starved baseline looks cheapest, because late tokens share a poll, which is why such a run is invalid. `peak` was not played in turn.
