"""What decoding attention costs on a GPU when the requests of a batch share a prefix.

It needs PyTorch and Triton: `python experiments/shared_prefix.py`. The shape is one GPU's half of
the scenarios' model: 48 layers, 16 query heads and 2 KV heads of 128, in bf16. The first table is
of a paged kernel with split keys, as engines have. The second is of PyTorch's own kernels.
See journal/shared-prefixes-on-a-gpu.md.
"""

import statistics

import torch
import torch.nn.functional as F
import triton
import triton.language as tl
from torch.nn.attention import SDPBackend, sdpa_kernel

LAYERS, KV_HEADS, GROUP, HEAD, PAGE = 48, 2, 8, 128, 64
COPIES = 6
"""Layers with memory of their own, so that none finds its keys in the L2 cache."""
PREFIX, OWN = 26_624, 7_168


@triton.jit
def paged(Q, K, V, TABLE, LENGTHS, OUT, LSE, width, ROWS: tl.constexpr, SPLITS: tl.constexpr):
    request, head, split = tl.program_id(0), tl.program_id(1), tl.program_id(2)
    rows, dims, slots = tl.arange(0, ROWS), tl.arange(0, 128), tl.arange(0, 64)
    q = tl.load(Q + ((request * 2 + head) * ROWS + rows[:, None]) * 128 + dims[None, :])
    pages = tl.load(LENGTHS + request)
    each = tl.cdiv(pages, SPLITS)
    most = tl.full([ROWS], -1e30, tl.float32)
    total, acc = tl.zeros([ROWS], tl.float32), tl.zeros([ROWS, 128], tl.float32)
    for n in range(split * each, tl.minimum(split * each + each, pages)):
        page = tl.load(TABLE + request * width + n).to(tl.int64)
        at = ((page * 2 + head) * 64 + slots[:, None]) * 128 + dims[None, :]
        scores = tl.dot(q, tl.trans(tl.load(K + at))) * 0.08838834764
        new = tl.maximum(most, tl.max(scores, 1))
        weights, fading = tl.exp(scores - new[:, None]), tl.exp(most - new)
        acc = acc * fading[:, None] + tl.dot(weights.to(tl.bfloat16), tl.load(V + at))
        total, most = total * fading + tl.sum(weights, 1), new
    out = ((request * 2 + head) * SPLITS + split) * ROWS + rows
    tl.store(OUT + out[:, None] * 128 + dims[None, :], acc / tl.maximum(total, 1e-30)[:, None])
    tl.store(LSE + out, most + tl.log(tl.maximum(total, 1e-30)))


def rand(*shape):
    return torch.randn(*shape, device="cuda", dtype=torch.bfloat16)


def milliseconds(work):
    """For all the layers, if `work` does `COPIES` of them."""
    work(), work(), torch.cuda.synchronize()
    graph, times = torch.cuda.CUDAGraph(), []
    with torch.cuda.graph(graph):
        work()
    for _ in range(9):
        start, end = torch.cuda.Event(True), torch.cuda.Event(True)
        start.record(), graph.replay(), end.record(), torch.cuda.synchronize()
        times.append(start.elapsed_time(end))
    return statistics.median(times) * LAYERS / COPIES


def paged_ms(batch, prefixes, uneven, pool):
    """Its requests have so many different prefixes. The best number of splits counts."""
    draws, shared = torch.Generator().manual_seed(batch), PREFIX // PAGE
    free = torch.randperm(len(pool[0][0]), generator=draws).int()
    owns = [OWN // PAGE * (1 + 2 * n % batch) // batch if uneven else OWN // PAGE
            for n in range(batch)]  # fmt: skip
    table, at = torch.zeros(batch, shared + max(owns), dtype=torch.int32), prefixes * shared
    for n, own in enumerate(owns):
        table[n, :shared] = free[n % prefixes * shared :][:shared]
        table[n, shared : shared + own], at = free[at : at + own], at + own
    table, lengths = table.cuda(), (torch.tensor(owns, dtype=torch.int32) + shared).cuda()
    q, times = rand(batch, KV_HEADS, 16, HEAD), []
    for splits in (2, 4, 8, 16, 32):
        out = torch.empty(batch, KV_HEADS, splits, 16, HEAD, device="cuda")
        lse = torch.empty(batch, KV_HEADS, splits, 16, device="cuda")

        def work(splits=splits, out=out, lse=lse):
            for k, v in pool:
                grid, width = (batch, KV_HEADS, splits), table.shape[1]
                paged[grid](q, k, v, table, lengths, out, lse, width, 16, splits, num_stages=3)

        times.append(milliseconds(work))
    keys, values = (each[table[0, : lengths[0]].long(), 0].flatten(0, 1) for each in pool[-1])
    merged = (out[0, 0] * lse[0, 0].softmax(0)[..., None]).sum(0)
    right = (q[0, 0].float() @ keys.float().T / HEAD**0.5).softmax(-1) @ values.float()
    assert torch.allclose(merged, right, atol=2e-3), (merged - right).abs().max()
    return min(times)


def dense_ms(q, caches):
    times = []
    for backend in (SDPBackend.FLASH_ATTENTION, SDPBackend.CUDNN_ATTENTION):
        with sdpa_kernel(backend):
            try:
                times.append(
                    milliseconds(lambda: [F.scaled_dot_product_attention(q, *c) for c in caches])
                )
            except RuntimeError:
                continue
    return min(times)


def cache(batch, tokens):
    return [tuple(rand(batch, KV_HEADS, tokens, HEAD) for _ in "kv") for _ in range(COPIES)]


def main():
    print(torch.cuda.get_device_name(), "ms for a step's attention")
    for batch in (8, 16, 32, 64):
        q, one = rand(batch, KV_HEADS, GROUP, HEAD), cache(1, PREFIX)
        own, apart = dense_ms(q, cache(batch, OWN)), dense_ms(q, cache(batch, PREFIX))
        aliased = dense_ms(q, [[each.expand(batch, -1, -1, -1) for each in c] for c in one])
        cascade = dense_ms(rand(1, KV_HEADS, batch * GROUP, HEAD), one)
        print(f"dense, batch {batch}: own text {own:.2f}; the prefix apart {apart:.2f},",
              f"in one copy {aliased:.2f}, read once {cascade:.2f}")  # fmt: skip
    pages = 64 * (PREFIX + 2 * OWN) // PAGE
    pool = [tuple(rand(pages, KV_HEADS, PAGE, HEAD) for _ in "kv") for _ in range(COPIES)]
    for uneven in (False, True):
        for batch in (8, 16, 32, 64):
            counts = [n for n in (1, 2, 4, 8, 16, 32, 64) if n <= batch]
            cells = [f"{n}: {paged_ms(batch, n, uneven, pool):.2f}" for n in counts]
            print(f"paged, batch {batch}, uneven={uneven}, by prefixes:", ", ".join(cells))


if __name__ == "__main__":
    main()
