# A peer of Dynamo's form

## The problem

The policy had been compared with `sticky`, `smg` and `sglang`, on servers that share nothing. Fleets now share a KV store (vLLM's Mooncake connector, SGLang's HiCache), and route with NVIDIA Dynamo. A gain over weaker peers on older engines says little.

## The cost function

I read `worker_logit` in `lib/kv-router/src/scheduling/selector.rs` of Dynamo's repository. In blocks, it is

    prefill_load_scale * max(0, pending prefill + prompt - overlap_score_credit * on the GPU - host_cache_hit_weight * in the host tier)
      + active blocks, with this request's and with shared ones counted once
      + decode_active_request_weight * requests

`bench/rig/kv_router.py` has that sum. It sees every cache and load exactly and at once, which is better than cache events can do. It leaves out the decay of the credit, the temperature and the router's queue, which are all off by default. A shared store counts as a host tier, where Dynamo has a separate weight.

## Dynamo's own router

`ai-dynamo-runtime` 1.8.0 installs from PyPI with no GPU, and its `SelectionService` runs in the caller's process, at about 0.2 ms a choice. `experiments/peers/dynamo_router.py` makes it a policy for the rig. It gets no cache events, since the stand-ins send none, so it predicts caches as an LRU. Dynamo's HTTP front end, which needs its own workers, was not run.

On `gpu-trace` with a store on disks (8 servers, seed 1), it gave a p99 of 8.4 with its defaults. `kv-router` gave 7.3 with the options below. The tables use it, and Dynamo's own was not tuned.

## Giving it its best

All figures are slowdown p99 in the rig, on 8 servers and seed 1, with 1,000 s of warm-up, a window of 1,400 s and a drain of 500 s. A row names `prefill_load_scale` / `overlap_score_credit` / `host_cache_hit_weight` / `decode_active_request_weight`.

| With a store in memory | `gpu-trace` | `gpu-prefixes` | `gpu-peak` |
|---|---|---|---|
| 1 / 1 / 0.75 / 0, the defaults | 11.2 | 6.5 | 2.84 |
| 3 / 1 / 0.95 / 16 | 11.5 | 6.7 | 2.85 |
| 10 / 1 / 0.95 / 16, with `chunk_tokens=512` | 9.0 | 6.9 | 2.87 |
| 1 / 1 / 0.75 / 30, with `chunk_tokens=512` | 10.2 (8.3 with disks) | 6.7 | |
| 1 / 1 / 1 / 30 | 11.1 (7.3 with disks) | 6.7 | |

With a store, the options hardly matter on the fan-outs. On the trace a p99 rests on ten turns, so the differences there may be noise.

| With no store | `gpu-trace` | `gpu-prefixes` | `gpu-peak` |
|---|---|---|---|
| The defaults | 85 | 17.8 | |
| 100 / 1 / 0.95 / 16 | 34 | 13.0 | 3.5 |
| 10 / 3 / 1 / 16 | 21 | 15.4 | |
| 100 / 100 / 1 / 16 | 15.3 | 18.1 | |
| `sticky`, with `chunk_tokens=1024` | 12.3 | | |
| `aware` | 8.6 | 6.3 | 2.95 |

**With no store it thrashes, at these loads.** `prefill_load_scale` weighs a server's pending prefill as heavily as a lost context. So one cold prompt drives the warm chats off its server, each of them is then cold, and prefill reaches 1.3 to 4 times what is needed. An earlier model of this router had capped the weight of pending prefill, which Dynamo cannot, and gave 6.3 on `gpu-prefixes`. With no store, the best peers therefore stay `sticky` and `smg`.

## The engines

`models.store_disk_tokens` puts disks behind the shared store. They hold what its memory evicts, and load at a quarter of its speed. Each `gpu-` scenario names a size of three times its memory. The speeds are assumptions, and nothing limits a store's total traffic.

`gpu-measured` has the step times that one H200 gave for a dense 8B model with random weights.

## What could not be run

- **Whether engines read a shared prefix once for a batch.** One try to borrow a GPU for that measurement got no machine. [A later one did](shared-prefixes-on-a-gpu.md).
- **One real engine reading what another stored.** That needs GPUs too. The probe in [prices.md](prices.md) assumes that `cached_tokens` counts blocks that came from a store. vLLM's pull request 33290 defines it as local hits plus external ones.
