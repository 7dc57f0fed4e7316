# The figures of release 0.5.0

Every run behind [the benchmarks page](../docs/benchmarks.md), with its commit. The machine was a fresh VM for each section: 32 AMD EPYC cores, 128 GiB, Python 3.11.7 and etcd 3.5.16. [Earlier figures](earlier-figures.md) has what the page held before.

## `peak` again, on `7e7857a5`

The page's command ran on `a7ee51a1` and on this commit in turn, three times. This commit has [the order of polls](polls-in-a-takeover.md), and a change to the sandboxes' slots (`926f3024`) that was then taken back. The earlier one has neither.

| | `a7ee51a1` | `7e7857a5` |
|---|---|---|
| steps a second | 5,839, 5,836, 5,833 | 5,837, 5,833, 5,836 |
| short steps | 1.70, 1.72, 1.72 | 1.73, 1.70, 1.69 |
| longest stall, s | 2.31, 1.15, 1.77 | 1.90, 1.46, 1.89 |
| longest pause of a host under load, ms | 45, 51, 27 | 47, 51, 42 |
| the same, with its start | 116, 57, 66 | 53, 102, 95 |
| overhead p99, ms | 62, 72, 68 | 73, 67, 62 |
| steps a CPU-second | 569, 553, 560 | 561, 556, 577 |
| cores | 10.3, 10.6, 10.4 | 10.4, 10.5, 10.1 |
| GB | 15.3, 15.4, 15.3 | 15.3, 15.4, 15.3 |

Every pair of ranges overlaps. All six runs were valid, with no wrong answer and no violation, and the VM's cores waited at most 6 s.

## Beside the baseline, on `0755d7e1`

`benchmarks/versions.py --seed=4402` ran on the baseline (`521b953`, version 0.1.0) and on this commit in turn, three times. `peak` had its full length, with `--set=run.warmup_s=300 --set=run.measure_s=60 --limit-s=480`. Each commit used its own harness, layout and `get-etcd.sh`, so the baseline had etcd 3.4.16.

| | baseline, run 1 | 2 | 3 | `0755d7e1`, run 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| the VM's cores waited for other tenants, s | 11 | 2 | 70 | 2 | 3 | 41 |
| `no-op`: steps a second | 25,390 | 34,130 | 34,240 | 17,380 | 14,320 | 12,040 |
| steps a CPU-second | 1,998 | 2,378 | 2,407 | 2,833 | 2,421 | 1,978 |
| a step: p50, p99 ms | 64, 177 | 46, 113 | 45, 115 | 100, 190 | 119, 240 | 144, 220 |
| cores, GB | 12.7, 6.1 | 14.4, 7.4 | 14.2, 7.4 | 6.1, 2.9 | 5.9, 2.7 | 6.1, 2.4 |
| `peak`: failed after, s | | 285 | 248 | | | |
| steps a second | 5,813 | | | 5,834 | 5,840 | 5,838 |
| steps a CPU-second | 582 | | | 548 | 537 | 545 |
| short steps | 1.98 | | | 1.73 | 1.76 | 1.73 |
| longest stall, s | 4.29 | 10.4 | 10.3 | 1.65 | 3.10 | 2.10 |
| longest pause of a host, ms | 159 | 388 | 393 | 92 | 61 | 62 |
| overhead: p50, p99 ms | 55, 301 | | | 28, 64 | 29, 79 | 28, 76 |
| cores | 10.0 | | | 10.6 | 10.9 | 10.7 |
| of those: hosts, ledger, model nodes, sandboxes | 2.9, 2.9, 2.8, 1.5 | | | 4.1, 2.8, 1.8, 2.0 | 4.2, 2.8, 1.8, 2.1 | 4.1, 2.8, 1.8, 2.0 |
| GB | 26.8 | 20.8 | 21.2 | 15.4 | 15.3 | 15.4 |

- No answer was wrong, and there was no violation. With no drain, only about 525 of a run's 7,850 turns ended, so these runs give no slowdown.
- In two runs of the baseline, a node of instances exited with an error during the warm-up. The logs went with the VM, so the cause is unknown.
- **A step is no cheaper than the baseline's.** On `no-op` the ranges overlap, and on `peak` the baseline's one whole run did 7% more steps a CPU-second. The gains are in the tail and in memory.
- **The baseline's `no-op` did 2.4 times the steps a second,** on 2.3 times the cores. Its harness starts eleven hosts on this machine, and today's starts two. Equal layouts were not tried.
- `peak` may have become dearer since `caabd18`, which gave 617 (539 to 634) steps a CPU-second with the short warm-up, where the next section has 494. Those were different VMs. Side by side with default tools, the gap was 6% with overlapping ranges.

## Beside release 0.4.0, on `128c11f1`

`benchmarks/versions.py --seed=4402` ran on `a4e09b4` and on this commit in turn, three times, with nothing else on the VM. For both, `peak` had the script's short warm-up of 170 s and a window of 40 s, so the load had reached about 4,850 of its 5,800 steps a second. The VM shares its processors with other tenants, so the first row says how long its cores waited for them, over both scenarios.

| | 0.4.0, run 1 | 2 | 3 | `128c11f1`, run 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| the VM's cores waited, s | 4 | 916 | 254 | 1,759 | 53 | 11 |
| `no-op`: steps a second | 6,507 | 2,750 | 4,804 | 19,650 | 15,050 | 15,620 |
| steps a CPU-second | 1,250 | 626 | 1,042 | 3,208 | 2,434 | 2,507 |
| a step: p50, p99 ms | 207, 1,810 | 286, 4,253 | 235, 2,895 | 88, 160 | 115, 193 | 109, 214 |
| cores, GB | 5.2, 1.7 | 4.4, 1.4 | 4.6, 1.5 | 6.1, 3.2 | 6.2, 2.7 | 6.2, 2.7 |
| `peak`: ended for taking 64 GB after, s | 181 | 189 | 175 | | | |
| steps a second | | | | 4,308 | 4,837 | 4,842 |
| steps a CPU-second | | | | 477 | 494 | 503 |
| short steps | | | | 18.5 | 1.84 | 1.85 |
| longest stall, s | | | | 10.5 | 1.18 | 1.43 |
| overhead: p50, p99 ms | | | | 502, 3,254 | 28, 71 | 25, 57 |
| cores, GB | | | | 9.0, 12.3 | 9.8, 11.2 | 9.6, 11.3 |

- No run that ended had a wrong answer or a violation. Release 0.4.0 never finished the window of `peak`.
- All three `no-op` runs of 0.4.0 were judged invalid, because its load generator was 1.3 to 2.0 s late at p99.
- The first `peak` of `128c11f1` was ten times worse in its tail than the others. The VM's cores waited almost as long as they ran (1,759 s against 2,075), which is the likely cause. It agrees with [ten cells](ten-cells.md): a starved machine sets the tail.

## Default tools, and Restate, on `ea22883c`

One run on a busy disk had given short steps of 7.4 for a tenth of `peak` with default tools, where `caabd18` had given 3.34. To see whether that was a regression, the two ran in turn with nothing else on the VM. **It was not.**

```sh
python benchmarks/versions.py peak --seed=4402 --scale=0.1 --speed=3 --set=sandboxes.shared=false --set=run.warmup_s=240 --set=run.measure_s=90
```

| | `caabd18`, run 1 | 2 | 3 | `ea22883c`, run 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| short steps | 32.6 | 2.03 | 2.00 | 2.11 | 2.08 | 1.96 |
| longest stall, s | 39.0 | 1.06 | 1.40 | 0.81 | 0.96 | 1.50 |
| overhead: p50, p99 ms | 25, 5,859 | 17, 61 | 15, 51 | 17, 101 | 18, 60 | 16, 56 |
| steps a CPU-second | 322 | 292 | 310 | 295 | 284 | 290 |
| cores | 3.4 | 5.9 | 5.6 | 5.8 | 6.1 | 5.9 |
| the processes' memory, GB | 14.8 | 15.1 | 15.3 | 15.3 | 14.5 | 15.5 |
| the most that the machine's free memory fell, GB | 26.0 | 28.7 | 28.9 | 28.5 | 28.5 | 28.7 |

- The first run of `caabd18` was judged invalid, because its load generator and stand-ins were late. It was the VM's first run, its cores waited only 13 s, and the cause is unknown.
- The machine lost nearly twice the memory that the report counts. With shared tools the two agree. My guess is the kernel's own memory for thousands of processes, which I did not check.

Before each run of `ea22883c`, `benchmarks/restate/compare.py --repeats 1` ran Restate 1.8.1 and then Stoker, with all 32 cores open to both. Restate had [the settings that were tuned on 8 cores](restate.md), and they were not tuned again. No answer was wrong.

| | Restate, run 1 | 2 | 3 | Stoker, run 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| steps a second | 12,191 | 10,274 | 12,951 | 16,532 | 16,165 | 17,828 |
| steps a CPU-second | 968 | 945 | 1,015 | 2,675 | 2,656 | 2,885 |
| a step: p50, p99 ms | 62, 294 | 120, 267 | 43, 291 | 105, 187 | 107, 206 | 94, 196 |

The pairs give 2.76, 2.81 and 2.84 times Restate's steps a CPU-second, which misses 3. Of Stoker's 6.2 cores, the hosts and their workers took 3.6, the sandboxes 1.5 and the ledger 0.9.

## The small benchmarks, on `f01a4e4f`

There were 22 minutes for them, so they ran side by side under `taskset`, and shared a disk and the memory's bandwidth. That can only have made them slower, and the noise shows in the ranges. No run was dropped or repeated.

| set | runs | what ran together, with its cores |
|---|---|---|
| 1 | 3 | the gateway's requests (7); its streams, then `tool_calls.py` (7); `defaults.py`, then `ledger_commit.py --rate 200 --bytes 1000 --writers 1 --shards 1 --seconds 3` (7); `commands.py --rounds 1`, then `large-call` (8); `values.py`, `local_decisions.py` and `replay.py` (3) |
| 2 | 2 | three of `fault_pauses.py` (8 each); `interfaces.py` (8) |
| 3 | 1 | `growing.py` (12); `frameworks.py --cluster` (8); the three floods in turn (12) |
| 4 | 1 | `directories.py` (8); `sessions --count 500` (8); a tenth of `peak` with default tools (13); `control_cost` (3) |
| 5 | 1 | `fault_table.py`, alone |

### Set 1

The gateway, as p50 ms / p99 ms / CPU µs. Nothing was refused.

| case | direct, p50 | `smg` | Stoker |
|---|---|---|---|
| 2 KB, 1 client | 0.48; 0.47; 0.40 | 1.06/2.1/604; 1.03/2.2/588; 0.83/1.5/472 | 2.00/4.0/2104; 2.70/5.2/2871; 1.83/3.6/1922 |
| 2 KB, 64 | 11.4; 12.2; 10.4 | 12.4/23/402; 14.8/26/399; 10.6/19/350 | 24.2/93/1030; 24.8/79/1012; 22.8/63/931 |
| 80 KB, 1 | 0.71; 0.71; 0.66 | 2.36/4.0/1537; 2.14/3.5/1402; 1.91/3.1/1260 | 3.61/6.1/3622; 3.87/5.8/3959; 3.36/5.9/3421 |
| 80 KB, 32 | 11.1; 8.5; 10.3 | 11.8/24/1300; 10.6/22/1169; 10.5/21/1127 | 22.2/50/1897; 19.1/49/1681; 23.5/53/1975 |
| 2 MB, 1 | 6.58; 5.78; 5.66 | 29.0/46/24565; 26.6/39/22079; 30.3/44/24778 | 29.8/374/48333; 26.7/432/46522; 34.8/416/54250 |
| 2 MB, 8 | 35; 33; 35 | 46/102/21048; 46/121/21490; 51/119/23830 | 126/2201/45286; 125/1893/39342; 124/1954/44800 |
| 200 streams, CPU for a token | 22.6; 22.7; 22.7 | 24.0/118/56.6; 23.9/81/59.9; 24.2/88/56.1 | 26.2/31/129; 25.7/39/130; 26.4/34/130 |

With one client, Stoker's CPU for a request of 2 KB is 3.5 to 4.9 times `smg`'s. That figure includes the idle cluster, so the page gives the loaded one.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| idle cores: Stoker, etcd | 0.079, 0.144 | 0.081, 0.142 | 0.079, 0.137 |
| a bare commit: p50, p99 ms | 1.8, 4.9 | 1.8, 4.3 | 1.8, 3.2 |
| `text-1KB`: ms, CPU ms | 3.4, 5.0 | 4.0, 5.9 | 3.2, 4.6 |
| `text-15MB` | 645, 883 | 328, 413 | 309, 370 |
| `models-100` | 5.3, 7.2 | 5.5, 8.2 | 3.7, 5.4 |
| `models-10000` | 134, 192 | 169, 217 | 166, 212 |
| `dicts-0.6MB` | 82, 100 | 64, 83 | 90, 108 |
| `dicts-15MB` | 2466, 3143 | 2235, 2647 | 1623, 2003 |
| `object-10-rows` | 16.2, 30.9 | 15.8, 29.5 | 15.5, 28.7 |
| `object-10000-rows` | 392, 463 | 331, 409 | 318, 395 |
| workers' µs for a shared tool: 1, 2,048 at once | 151, 31 | 146, 26 | 148, 32 |
| a default tool: 1, 8 | 216, 238 | 230, 219 | 223, 235 |
| a default object: 1, 8 | 13975, 14866 | 11831, 12502 | 16667, 14667 |
| commands, ms: subprocess, bwrap, no command, run, shell, the first | 2.6, 16.7, 8.0, 12.6, 10.0, 80 | 2.3, 16.4, 8.5, 11.8, 10.4, 75 | 2.3, 15.4, 8.0, 10.1, 9.1, 78 |
| `large-call`, ms: p50, slowest; neighbours' p99 alone, beside it | 324, 487; 39, 52 | 307, 444; 38, 52 | 336, 441; 41, 56 |
| decisions, µs: a sandbox's p50, p99; a model's | 21, 70; 49, 184 | 23, 73; 52, 207 | 20, 67; 46, 175 |
| replay of 1,000 steps, µs each: tools, guarded, chatting, developer, fan-out, queued | 39, 46, 61, 64, 18, 41 | 29, 45, 38, 59, 17, 34 | 24, 40, 39, 59, 19, 31 |
| models: write; read | 1.5, 1.9, 1.7; 1.5, 2.1, 1.0 | 1.7, 2.1, 2.4; 0.8, 2.1, 1.1 | 1.6, 1.8, 2.5; 1.6, 2.0, 1.3 |
| with a field unset | 2.8, 8.2, 7.9; 3.6, 2.6, 1.5 | 2.5, 6.9, 9.9; 3.6, 2.5, 1.6 | 2.7, 8.1, 6.6; 3.9, 2.3, 1.4 |
| dataclasses | 4.9, 2.4, 2.5; 1.7, 1.0, 0.9 | 5.4, 2.5, 2.0; 2.2, 1.0, 1.1 | 5.6, 2.4, 2.5; 1.9, 1.0, 1.1 |
| dicts | 8.1, 5.2, 5.4; 2.0, 1.0, 1.0 | 8.7, 5.2, 6.1; 2.1, 1.0, 1.1 | 8.7, 5.0, 5.5; 2.2, 1.0, 1.0 |

A shared tool gains from batches and a default one does not. With many calls at once the default tool costs 7 to 9 times as much, which misses the target of 3.

### Sets 2 to 5

The page has every run of sets 2 and 3, of `directories.py` and of `sessions`. These are the rest.

- Listing all sessions takes 3.8 to 4.1 s, where release 0.2.0 took 1.1 s. Opening and waking them run at half of that release's rate. Those were other machines, and the cause was not looked for.
- `control_cost` with 300,000 pending calls had not ended after 200 s, and was stopped. At 64,000, a slice of a tick took 0.8 ms at p50 and 6.8 ms at p99, and a `Sync` 4.5 and 7.5 ms.
- A tenth of `peak` with default tools, seed 7321, at speed 3: short steps 7.43, overhead 54 ms at p50 and 3,074 at p99, a stall of 9.0 s, 4.4 cores and 15.1 GB. `caabd18` gave 3.34 alone on 32 cores. A save of 1 GB and a fill of 1 GB shared the disk this time.
- The faults under the whole of `peak`, seed 7320: agents' waits at p99 were 0.50, 0.21 and 0.26 s for the leader, the drain and the kill, and the longest stalls 0.95, 1.47 and 2.69 s. Over the window it made 5,356 steps a second and 399 a CPU-second, with an overhead of 29 ms at p50 and 197 at p99. None of 421 answers was wrong.
- `pytest tests/host/test_budgets.py -s` counts 12,290 bytecodes for a step with 2 tenants and 12,941 with 2,000, and 3,220 and 3,333 for a replayed entry. That is on `63144741`.

## The scripts

`host_cost.py` no longer ran, since agents moved to workers, and is deleted. `operating.py` was repaired. Every other script was started at a tiny size, but for `noisy_clients.py` and the two that need vLLM.
`large_sessions.py`, `ledger_churn.py`, `observability.py` and `overload.py` were stopped after 70 s without an error, and `takeover.py` needs a larger scale than the 0.01 that was tried.
