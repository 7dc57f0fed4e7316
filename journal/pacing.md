# Pacing a model server

Every figure is simulated, except in the section on vLLM. Cells are slowdown p99 / p999 / short steps / thousand turns an hour.

## The problem

Under `sticky`, the slowest 1% of `gpu-trace`'s turns have a floor of about a second. They lose 48% of their time in the engine's queue and 17% to others' prefills, since one step of 8,192 tokens takes half a second or more.

## The design

- A prompt with much to prefill is cold. One cold prompt at a time is sent in slices, each 15 times as long as taking in its request. It takes a slot only afterwards.
- Slices are token ids. The prompt is tokenised once, and both simulators charge for that.
- A young turn has slack until it is slower than the fleet's tokens. An older turn's work waits while it would not fit in that slack, but for at most twice the time of the shortest replies.

## Results

These are medians of seeds 7101 to 7103, which were not tuned on, at scale 0.04 with `run.drain_s=1500`. The peer is `sticky`, with `chunk_tokens=1024` on the first two rows, where that is better. No real router and no cap was tried.

| | `aware` | peer | gain | target |
|---|---|---|---|---|
| `gpu-trace`, `--sim` | 6.23 / 21.9 / 2.56 / 90.7 | 9.32 / 32.1 / 1.12 / 91.1 | 1.50 | 1.7: **missed** |
| the same in the rig | 5.21 / 8.8 / 2.38 / 90.8 | 10.3 / 35.5 / 1.1 / 91.6 | 1.98 | |
| no tier, `--sim` | 6.50 / 26.9 / 2.85 / 72.7 | 9.21 at p99 | 1.42 | 1.5: **missed** |
| the same in the rig | 6.67 / 20.6 / 2.64 / 73.6 | 10.4 / 40.2 / 2.43 / 72.8 | 1.56 | |
| 1.2 times the load, rig | 9.88 / 32.1 / 2.73 / 96.5 | 13.3 / 43.3 / 2.47 / 97.6 | 1.35 | 1.7: **missed** |
| Python front end, rig | 5.83 / 8.0 / 1.74 / 90.2 | 7.76 / 37.5 / 2.09 / 90.1 | 1.33 | 1.4: **missed** |

Every answer in `--sim` was right. Capacity was not measured, and none of these rows was run on real processes.

**The rig flatters the policy, and I did not find out why.** With the tier, `aware` prefills 1.17 times what is needed in `--sim` and 1.08 in the rig, while `sticky` has 1.13 in both.
In `--sim` it also loads more from the host tier, and in one short run the controllers got half as many releases. That is the first thing to look into.

### Where the slowest 1% lose their time

| rig, % | others' prefill | shared decoding | slices and own miss | waiting in the controller | estimated bound |
|---|---|---|---|---|---|
| `gpu-trace` | 38 | 36 | 16 | 6 | 4.5 |
| no tier | 20 | 13 | 56 | 10 | 4.5 |
| 1.2 times | 35 | 28 | 17 | 15 | 7.5 |
| Python front end | 54 | 32 | 9 | 3 | 4.5 |

A token takes `step / (1 - u)` on a server that is busy for the share `u`. That makes it 4.5 times slower than alone at 0.82, and 7.5 times at 0.89, and a turn that is all tokens does no better unless others wait for it.
So pacing has removed the engine's queue, and most of what is left is the load itself. With no tier, the tail is turns of one call that must prefill 100,000 tokens again.

### Each part by itself

In the rig at scale 0.02, with no door, as geometric means of seeds 11 and 12:

| everything | no slicing | no yielding | no refreshes |
|---|---|---|---|
| 5.93 / 8.3 / 2.42 | 7.63 / 27.8 / 3.55 | 9.03 / 29.1 / 1.13 | 6.65 / 10.0 / 2.60 |

## Designs that lost

| Design | Result |
|---|---|
| Send a prompt whole, and abort it when a young turn needs the server (`experiments/aborted_prefill.py`) | 7.27 / 27.5 / 3.05 against 5.77 / 10.1 / 2.41, on five seeds. It needs a quarter of the requests, but an abort waits for a whole step |
| Hold long turns at the gate until tokens are 5.5 or 6 times as slow as alone (`experiments/slowness_gate.patch`) | At 1.2 times the load, 10.6 to 12.4 against 11.3, with stalls of 25 minutes. Holding more often gave 8.8, but the holds alone then made 1% of short steps late |
| Yield by slack alone, whatever the turns' ages | 8.4 against 5.5 in a compiled model. Brand-new turns have slack, and were held |
| In that model: delay large contexts on busy servers, protect turns of any age, or slices of 150 to 600 ms | 5.4 to 6.3. With no deadline at all it is still 5.3 |
| Yield only once a turn is behind, as the prototype did | The same p99 as yielding by slack: 6.16 and 6.15 |
| A fixed target of 4 in place of the fleet's slowness | The same p99, and short steps of 3.0 |

The first two were not tried on the rows without a tier or with the Python front end.

## Mistakes

- Cold jobs first held slots, and were all sliced in turn. In overload none finished, each pushed out the others' slices, and `launch-day` fell to a fifth of its throughput.
- Priorities do not age, so an old turn starved in an engine that was out of memory. There all requests now have the same priority.
- Two hundred new turns yielded to each other, because each counted its own prefill as age.
- A speed-up read a request's state before it was set, so young turns never gained slack. Every test passed, and only a run showed it.

## On vLLM's real server

`benchmarks/vllm_pacing.py` runs vLLM 0.36.0 with its Python front end, and a worker that sleeps for a GPU's step. Six users ask brief questions while three agents read documents of 48,000 tokens.
The machine was overloaded, and the runs are in the order shown.

| | brief turns at p50 / p90 / p99, s | documents in 2 minutes |
|---|---|---|
| `sticky` | 0.63 / 3.98 / 4.32 | 30 |
| `aware` | 0.67 / 2.39 / 3.24 | 27 |
| `sticky` | 0.61 / 3.84 / 4.30 | 30 |
| `aware` | 0.63 / 2.49 / 3.31 | 27 |

An earlier run of `aware` took a minute a turn, for [two wrong estimates](learnt-costs.md#what-went-wrong).
