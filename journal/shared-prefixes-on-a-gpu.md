# Shared prefixes on a GPU

## The question

The fan-outs use over 85% of their servers' time, so prices can only move delay about. Only less work could lower the p99 further. Agents of one turn share 26,000 tokens or more. Does a GPU read those more cheaply when several requests of a batch share them?

## The measurement

`experiments/shared_prefix.py` ran once on an H200. It times a step's attention for one GPU's half of the scenarios' model, with a prefix of 26,624 tokens and 7,168 of each request's own. No serving engine ran. The paged kernel is our own, in Triton, with split keys as engines have, and its output was checked.

| Paged kernel, ms | Each has its own prefix | 2 share each | 4 share each | All share one |
|---|---|---|---|---|
| A batch of 8 | 3.40 | 2.37 | 2.19 | 2.18 |
| 16 | 6.37 | 4.34 | 4.01 | 3.93 |
| 32 | 12.27 | 9.08 | 7.72 | 7.60 |
| 64 | 24.10 | 18.96 | 15.28 | 14.58 |
| 64, with own texts of uneven lengths | 22.34 | 16.67 | 15.50 | 12.97 |

| PyTorch's kernels, the prefix alone, ms | A copy each | One copy | Read once, as in cascade attention |
|---|---|---|---|
| A batch of 8 | 3.07 | 2.89 | 1.77 |
| 32 | 9.94 | 8.52 | 1.94 |
| 64 | 18.97 | 15.14 | 2.95 |

- **The saving is real, and needs no cascade attention.** In the paged kernel each further reader of a prefix costs about half of the first, probably because the second level of cache holds the keys. Two sharers are enough, where cascade attention needs the whole batch to share.
- It depends on the kernel. PyTorch's own saved only 6 to 20%. vLLM's and SGLang's were not measured.
- With nothing shared, the cost was 0.0111 ms for 1,000 tokens, and the scenarios have 0.0114.

## The design

A host counts where its outstanding steps read each prefix of two and three messages. On such a server a step needs no memory or load for that part, and adds half as much to each engine step. It is one more term in the same sum. The half is assumed and not learnt: a further coefficient would be nearly collinear with the cost of context, and the placement did no harm where the assumption is false.

`models.reread_share` gives the stand-ins the saving. It is 1 in every bundled scenario, so their figures do not assume it. A report's use of resources leaves it out.

| `gpu-prefixes` in the rig: slowdown p99, median | No saving | `reread_share = 0.5` |
|---|---|---|
| Prices | 5.08, 3.03 | **2.99**, 2.12 |
| Prices with `sharing = 0` | 5.56, 3.23 | 4.29, 2.32 |
| `kv-router`, which counts shared blocks once | 6.62, 3.09 | 4.28, 2.13 |

These are single runs on 16 servers, with seed 8101. On 10 servers and seed 1, with no saving, the p99 was 4.44 with the term and 4.43 without.
