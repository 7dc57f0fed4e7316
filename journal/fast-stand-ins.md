# What the benchmark's own parts cost a simulated step

## The problem

`stoker bench gpu-peak --scale 0.04 --sim` has about a million steps, and should take three minutes on one core. That is about
170 us a step, of which the stand-ins, the workload, the records and the analysis were to have 35. A sampler put them at 495 us of
1,670 at 0731c29, on a busy machine. On `gpu-trace`, whose contexts are longer, they took 1,060 us.

**The 35 us is missed.** With no runtime between them, these parts now take 129 us a step to play and 19 us to analyse. They took
227 and 20. The whole simulation is 18% shorter for it, and they are about a sixth of what remains.

## The roofline

Half of the steps are model calls. A call brings about 2.7 KB of new text and gets a reply of 1.1 KB, and its context has about 32 blocks.
The work that the contract itself asks for is small. These are estimates, from timings of single operations in a tight loop:

| for each step | us |
|---|---|
| Making, hashing, encoding and decoding its text, in the run and in the sequential reference | about 6 |
| Drawing its sizes from the frozen random stream, once for each of the two | about 2 |
| 3.5 rows of records | about 1 |
| 1.5 events of the engine and half a tool's timer, at no less than 2 us each | about 4 |

So 35 us leaves room for a few dozen calls of Python functions. There were 214 a step, counting the loop's and the analysis. There are
now 133, and each costs about 1 us, since thousands of agents take turns and little of one is still in the processor's caches.
With 20 sessions in place of 1,600, playing still takes 85 to 108 us on a busy machine. No line has over 0.6% of a whole simulation's samples.

## What changed

All figures in this section and the next are CPU time on an otherwise idle 32-core AMD EPYC VM, with six to eight runs side by side. They are
medians of three, and the machine's speed varied by 20% between rounds.

    python benchmarks/standins_cost.py SCENARIO --seconds 900

| scenario | before, us a step | after | peak memory, MB |
|---|---|---|---|
| `gpu-peak` | 227 (202-235) | 129 (108-131) | 910 to 751 |
| `gpu-prefixes` | 398 (390-402) | 177 (173-185) | 1,963 to 1,060 |
| `gpu-trace` | 400 (389-410) | 174 (170-180) | 750 to 674 |
| `peak` (`lane`) | 140 (139-140) | 84 (82-87) | 892 to 808 |

The first three changes below were made together, so their gains are by file, from a sampler on `gpu-peak`. The last two were each
taken out again and timed.

| change | us a step |
|---|---|
| **Decoders are in a heap,** by the step at which each ends or needs a block. Runs of steps were already in closed form, but every event scanned all decoders three times. The run is now plain fields, and a request has slots | `batched.py` and `core.py`: 51 to 16 |
| **The host tier holds segments.** It moved every block of a context twice a call. Now a use stamps about four segments, and a heap learns of the stamp only when the old one is due for eviction | `tiers.py`: 26 to 11 |
| **The GPU cache is a radix tree.** A request drops the context that it continues, so a chat's own blocks stay one node that grows in place. Names and states are arrays that the chat and the caches share | `blocks.py`: 19 to 9 |
| **A call is a plain future.** It had a task, a timeout scope, an event and a context manager | a task and a scope alone cost 15 (2-23) |
| **A chat is read once.** The engine kept only a chat's block names. It now keeps the states and the last partial block too, and all engines of a simulation share them | keeping nothing costs 35 (34-40) |

The whole simulation, `gpu-peak --sim --scale 0.02` for 700 scenario seconds, went from 59.9 s (56.4-61.5) to 49.0 s (47.7-52.1) with
only these parts changed.

`gpu-peak --sim --scale 0.1 --policy sticky`, for 1,800 scenario seconds, peaks at 2.0 GB. The chats that engines keep are bounded at four times the
bytes of the fleet's caches, and a chat that the policy releases is dropped at once.

A reply is still computed through the cache. The engine starts from the state that the last cached block holds. If that differs from what
the chat computed there before, the difference is carried into every later state, so the answer is wrong. Over HTTP nothing is kept between
requests, and the text after the cached blocks is hashed from that state.

## What did not work

| design | `gpu-peak` alone, us a step | whole simulation, s | why it is not used |
|---|---|---|---|
| The one above | 129 (108-131) | 49.0 (47.7-52.1) | |
| Look-ahead: set the timer to a lower bound on the next reply, and work through the steps before it in one go (`experiments/fast_standins/look-ahead.patch`) | 123 (108-131) | 49.5 (49.0-54.7) | The gain is within the noise. Streams and shared tiers need every event on time anyway |
| The cores compiled by mypyc (`experiments/fast_standins/compile.py`) | 119 (98-125) | 51.3 (48.0-53.2) | It gains 8% alone and nothing that shows in the whole, and would need a compiler to install |

- Filling a record file's pages in advance made no difference: a row takes 0.3 to 0.4 us either way.
- Cheaper random draws, or a smaller corpus that fits the processor's cache, would change each seed's work or let the text compress better. Only the clipping of a draw was made cheaper.
- The analysis is left nearly as it was. Three quarters of it is drawing the work again and running the sequential reference, which is what makes the check independent. It uses several cores if there are any.

Two guesses were wrong. I expected the cores' arithmetic to be the cost, but compiling them showed that it is not. And I took requests that warm a cache
to be rare. Under `aware` they are a quarter of all requests to the engines, they have a deadline, and they cut the chat short. So the first
version made a task for each, and read their chats whole twice.

## Nothing else changed

- `benchmarks/standins_cost.py` prints the count and total time of the steps, and the tokens prefilled and loaded. They are equal before and after on `gpu-peak`, on it with a small
  cache and no tier, on `gpu-trace`, on `gpu-prefixes` with and without `--pooled`, and on `peak`.
- A plain future answers two turns of the loop sooner than a task, so a simulation's other events fall in another order and its report differs as another seed's would.
  With each call wrapped in a task again and the rest of 0731c29 unchanged, every figure of the report and every turn's end are equal on `gpu-peak`, `gpu-trace`, `gpu-prefixes` and `peak`
  (`--scale 0.02`, 1,000 scenario seconds).
- `benchmarks/vllm_scheduler.py` prints the same table as before against vLLM 0.36.0, at all 25 loads. The largest difference is still 5.9%.
- `tests/standins/test_segments.py` checks both caches against versions that hold single blocks and have no index. The step-by-step scheduler of `tests/standins/stepwise.py` now runs on those,
  so it shares no code with the engine that it checks.
