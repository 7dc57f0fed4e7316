# The batched stand-in

## The problem

The lane stand-in never lets prefill slow decoding, charges nothing for a long context, and takes cache hints. Real engines differ on
all three, so a policy tuned on it was tuned to the wrong machine. The new kind has to be like vLLM, and cheap: a step takes about
10 ms and serves up to 64 requests, and the simulator plays thousands of seconds of many servers.

## Runs of decode steps

Between two events the same requests decode, and each context grows by one token a step. So each step is longer than the last by a
constant, and the end of step k is a quadratic in k. A run lasts until some request needs a block or ends. An arrival, an abort or
a finished load cuts it at the end of the step that is under way. A decoder keeps only its offset from the server's count of steps.

| core | CPU for a request, us | wakes for a request |
|---|---|---|
| lane | 36 | 2.0 |
| batched, one step at a time (`tests/standins/stepwise.py`), host tier | 1,890 | |
| **batched, in runs** | 101 to 105 | 2.5 |
| the same, with a host tier | 130 to 140 | 2.5 |

These are two runs on a busy machine, of 3,000 requests at 8 a second with contexts of 12,000 to 27,000 tokens and no text.

The slow version stays as the reference. A property test gives both the same arrivals, priorities and aborts on tiny caches, and demands
the same end times, service times, tokens and pre-emptions. I put five faults into the fast one by hand, and the tests caught four.
The fifth, an aborted load that did not make way for the next, now has a test of its own.

## Where the scenario format is silent, vLLM decides

- The step that ends a prefill gives the first token, and the last token is never fed back. The floor counts the same way.
- At least one token of a prompt is always computed.
- A request starts only if its whole prompt would fit (`scheduler_reserve_full_isl`), but takes blocks chunk by chunk.
- A chunk's blocks are cached when it is scheduled, so siblings that start in one step share their prefix.
- Nothing starts in a step that pre-empted.
- The host tier counts a context as used when its request starts and when it ends, and drops tails first.

A step that partly recomputes counts as service for the share of its chunk that is new. Leaving it out whole could leave a request
with almost no service time.

## Against vLLM's own scheduler

`benchmarks/vllm_scheduler.py` plays the worker's part for vLLM 0.36.0's `Scheduler` and `OffloadingConnector`. The table is in
`benchmarks/results/vllm-scheduler.md`. It ran on vLLM's PyPI wheel, installed without its CUDA requirements, beside PyTorch 2.13's CPU
build. The scheduler needs none of the compiled kernels.

Without a host tier the two agree to the printed digit at all 17 loads, pre-emptions and priorities included. With one, the first
comparison missed. On one seed of `long-host` at 32 seats:

| | mean, s | p99, s | prefilled, M | pre-emptions |
|---|---|---|---|---|
| vLLM, with its defaults | 19.8 | 67.0 | 14.2 | 3 |
| the stand-in at first | 22.1 | 74.6 | 15.9 | 67 |
| keeping room for prompts that are being loaded | 22.0 | 74.5 | 15.9 | 0 |
| vLLM, writing replies to its tier too | 21.9 | 83.0 | 15.6 | 3 |

**My first guess was wrong.** The stand-in let in more loads than could finish, which vLLM prevents, and I took the 67 pre-emptions for the cause. The fix removed
them and left the 12% where it was. It stays, since it is what vLLM does.

The gap had two other causes. By default vLLM writes only prompts to its host tier (`offload_prompt_only`), and the scenario format says every block. And a tier that thrashes is
chaotic: that one small option moved vLLM's own mean by 11% and its p99 by 24% on this seed, and by 1% and 0% on the next. So after that
miss the command was changed in two ways: it sets vLLM's option to match the format, and a row is three seeds together. It still prints the worst
single seed, and `--prompts-only` gives vLLM's default. The largest differences are then 5.9%, and 10.8% against the default, which is a miss:
the median latency of `short-host` at 320 seats. Single seeds differ by up to 16% and 22%.

| also tried | result |
|---|---|
| No use counted at a request's start | Mean latency 3% lower, 7% higher and the same, at three loads |
| No use counted at its end | 3% lower, 16% higher and 6% higher |
| A use counted for a request that waits at the head of the queue, as in vLLM | Over eight plays the mean's average distance from vLLM's was 3% both with and without. Not kept |

Some known differences remain. In vLLM a request that loads holds no slot, and one that has loaded waits for blocks where the stand-in's would pre-empt. vLLM also
keeps two copies of a block that two requests computed, and the stand-in keeps one.

## One host tier for many processes

Real stand-ins run in several processes, which faults kill and pause. The tier has to outlive them, and a paused one must not hold a lock.

| option | why not |
|---|---|
| A table in a mapped file, or SQLite, with a lock | A process that is paused while it holds the lock stops every other server |
| A table with no lock | It can only approximate LRU, so real runs and `--sim` would differ |
| **The same `HostTier`, in the harness, over a Unix socket** | Chosen. A read blocks for about 54 us, once for each request, and writes do not wait |

Only the chosen one was built. It cannot span machines, so `remote-bench` refuses a shared tier.

## `pooled`

It is one more tier: a dictionary that forgets nothing, and from which a hit costs no time. A batched server looks there again before each chunk. Without that, two
servers that began one long prefix together would each compute its later chunks. Partial blocks are still computed again, as on every server.

## Costs for each request, and chunks

A cached request was nearly free, which flattered any policy that slices prefills. It now pays the front end's delay and an intake. The intake goes into the first
step that computes for the request, since a request that begins with a load may find no step under way. Given the same costs, vLLM's scheduler agrees to the printed digit.

`chunk_tokens` showed that keeping room for every begun prompt was wrong. Cells are the difference from vLLM, and the stand-in's pre-emptions.

| room is kept | `chunks-tight`, mean (vLLM pre-empts 3,820 times) | `long-host` at 32 seats, p99 (10 times) |
|---|---|---|
| by every request, for all begun prompts | -21.1%, 75 | +5.9%, 5 |
| only by a request that loads, as I read vLLM's source | +0.4%, 3,839 | +10.0%, 129 |
| for loading prompts by every request, and for prefills by one that loads (chosen) | +0.4%, 3,839 | +5.9%, 5 |

So chunks harm a server whose cache is too small: on the same 32 seats, vLLM's own mean rose from 44 s to 61 s with chunks of 1,024.

## As built

These details were in the manual, and moved here when it was shortened for release 0.5.0.

Work goes in steps of at most `step_tokens`. Each request that decodes gets one token, and prefills that have begun get the
rest. Waiting requests then start in queue order while tokens and slots last, if their whole prompt would fit in the free blocks, beside those that are being loaded. The step that
ends a prefill gives the reply's first token. Every request waits for the whole step:

`/v1/completions` takes a prompt of token ids, whose delay uses `frontend_ids_ms_per_k`. The ids come from `/tokenize`, which takes as long
as a prompt of text, and they fill the same blocks as their text. Prompts of ids need a `bytes_per_token` of at most 4.

`chunk_tokens` is vLLM's `--long-prefill-token-threshold`. While the server has more than one request, running or waiting, no prefill takes more than
that of a step. Several prefills then run side by side and, as in vLLM, they pre-empt each other if the cache cannot hold them all.

A request takes blocks as it grows. When there are none, the running request that is last in queue order is pre-empted, and
later recomputes what it lost.

Every whole block that is computed is also written to the **host tier**, an LRU cache in the server's main memory. A hit there
is loaded before the request runs. A server loads for one request at a time, while its steps go on, and that request holds its
slot and blocks meanwhile. `cached_tokens` counts hits in both tiers. `kill` and `drop-cache` clear a server's own tier, but
not a shared one.

A request's service time is its delay, the steps that it took part in, and its own load. Time spent recomputing is left out.
A step's floor includes its own intake, and its delay as text.

It takes about 40 minutes of CPU for 33 loads, from a nearly idle server to one that thrashes, with three seeds each. It compares
mean, median and p99 latency, and tokens prefilled. These are the largest differences from vLLM 0.36.0, out of
the whole table:

| | over three seeds | on a single seed |
|---|---|---|
| No host tier, with or without costs for each request, and with up to 208 pre-emptions | 0.0% | 0.0% |
| No host tier and `chunk_tokens`, with up to 3,820 pre-emptions | 1.2% | 5.0% |
| A host tier that holds the working set | 0.3% | 1.1% |
| A host tier that thrashes | 5.9% | 15.9% |
| A host tier to which vLLM writes only prompts, as it does by default (`--prompts-only`) | 10.8% | 22.1% |

Once the host tier thrashes, one changed eviction changes all that follows, so compare several seeds there. The comparison turns off
vLLM's overlapping of scheduling with compute, and says nothing about whether the step times, delays and intakes are a real server's.
