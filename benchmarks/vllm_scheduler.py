"""The batched stand-in against vLLM's own scheduler, block manager and host tier.

Both serve the same chats on a virtual clock, and each step takes what the scenario's formula says.
No model runs. It needs vLLM, so give it an environment of its own, as docs/scenarios.md says:

    PYTHONPATH=src VLLM_ENV/bin/python benchmarks/vllm_scheduler.py --jobs 4

The exit code is 1 if latency or tokens prefilled differ by more than 10% at any load.
"""

import argparse
import heapq
import json
import os
import sys
import tempfile
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import count, islice
from math import inf
from pathlib import Path
from random import Random
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from stoker.standins.batched import BatchedServer
from stoker.standins.core import EngineRequest, RequestPhase
from stoker.standins.generation import name_blocks
from stoker.standins.spec import ModelSpec

TOLERANCE = 0.10
JUDGED = "mean_s", "p50_s", "p99_s", "prefilled"
COLUMNS = ["case", "seats", "mean, s", "p50, s", "p99, s", "prefilled, M", "loaded, M"]
COLUMNS += ["pre-emptions", "worst single seed"]
REQUESTS_LEAST, REQUESTS_A_SEAT = 600, 20
SPEC = ModelSpec(engine="batched")


class Case(NamedTuple):
    """Each of so many seats plays one chat after another, with a tool's run between requests."""

    spec: ModelSpec
    seats: tuple[int, ...]
    task_tokens: tuple[int, int]
    reply_median: int = 150
    priorities: int = 1


SHORT = Case(SPEC, (4, 32, 64, 96, 128, 192), (2000, 4000))
LONG = Case(replace(SPEC, cache_tokens=1 << 19), (2, 6, 10, 16, 32), (10_000, 80_000))
TIGHT = Case(
    replace(SPEC, cache_tokens=1 << 17, block_tokens=64), (8, 24, 32, 64), (500, 2000), 400
)
COSTS = {"intake_ms": 2.2, "intake_ms_per_k": 0.19, "frontend_ms": 4.6, "frontend_ms_per_k": 0.6}
CASES = {
    "short": SHORT,
    "short-host": SHORT._replace(
        spec=replace(SPEC, host_cache_tokens=2 * SPEC.cache_tokens), seats=(96, 160, 256, 320)
    ),
    "long": LONG,
    "long-host": LONG._replace(
        spec=replace(LONG.spec, host_cache_tokens=1 << 20), seats=(10, 16, 24, 32)
    ),
    "tight": TIGHT,
    "tight-priority": TIGHT._replace(seats=(32, 64), priorities=3),
    "costs": LONG._replace(spec=replace(LONG.spec, **COSTS), seats=(2, 10, 32)),
    "chunks": LONG._replace(spec=replace(LONG.spec, chunk_tokens=1024, **COSTS), seats=(2, 10, 32)),
    "chunks-host": LONG._replace(
        spec=replace(LONG.spec, chunk_tokens=1024, host_cache_tokens=1 << 20, **COSTS), seats=(16,)
    ),
    "chunks-tight": TIGHT._replace(
        spec=replace(TIGHT.spec, chunk_tokens=512, **COSTS), seats=(32,)
    ),
}


class Ask(NamedTuple):
    """Text is runs of one token each, as (token, length). The last run is the reply."""

    runs: tuple[tuple[int, int], ...]
    after_s: float
    priority: int

    @property
    def reply_tokens(self):
        return self.runs[-1][1]

    def tokens(self):
        return np.repeat(*np.array(self.runs, np.int32).T)


def draw_seats(case, seats, seed):
    rng, token = Random(seed), count(100)

    def size(median, sigma):
        return max(8, min(4000, round(median * rng.lognormvariate(0, sigma))))

    def chat():
        runs = [(1, 3000), (2 + rng.randrange(8), 1000)]
        runs.append((next(token), rng.randint(*case.task_tokens)))
        priority = rng.randrange(case.priorities)
        for _ in range(rng.randint(8, 30)):
            runs.append((next(token), size(case.reply_median, 1.1)))
            tool_s = rng.choice([0.4, 14]) * rng.lognormvariate(0, 0.7)
            yield Ask(tuple(runs), tool_s, priority)
            runs.append((next(token), size(500, 0.8)))

    def seat():
        asks = []
        while len(asks) < wanted:
            asks += chat()
        return deque(asks[:wanted])

    wanted = max(REQUESTS_A_SEAT, REQUESTS_LEAST // seats)
    return [seat() for _ in range(seats)]


class Standin:
    """Like `Vllm`, it takes requests, and `advance` gives the seats whose requests have ended."""

    def __init__(self, spec):
        self.spec, self.server, self.seat_of = spec, BatchedServer(spec), {}
        self.prefilled = self.loaded = self.preemptions = 0

    @property
    def wake_s(self):
        return self.server.wake_s or inf

    def submit(self, seat, ask, now):
        tokens, names = ask.tokens(), []
        name_blocks(names, tokens.tobytes(), 0, 4 * self.spec.block_tokens)
        request = EngineRequest(
            names, len(tokens) - ask.reply_tokens, ask.reply_tokens, ask.priority
        )
        self.seat_of[request] = seat
        self.server.submit(request, now)

    def advance(self, now):
        self.server.advance(now)
        ended = [
            request for phase, request in self.server.changes if phase is RequestPhase.FINISHED
        ]
        self.server.changes.clear()
        self.prefilled += sum(request.prefilled_tokens for request in ended)
        self.loaded += sum(request.loaded_tokens for request in ended)
        self.preemptions += sum(request.preemptions for request in ended)
        return [self.seat_of.pop(request) for request in ended]


class Vllm:
    """Plays the worker's part: it takes a step's time, samples tokens and completes transfers."""

    def __init__(self, spec, prompts_only):
        self.spec, self.scheduler = spec, make_scheduler(spec, prompts_only)
        self.asks, self.decoding, self.loads, self.numbers = {}, set(), deque(), count()
        self.step, self.due_s, self.arriving, self.new = None, inf, [], set()
        self.prefilled = self.loaded = self.preemptions = 0

    @property
    def wake_s(self):
        return min(self.due_s, self.arriving[0][0] if self.arriving else inf)

    def submit(self, seat, ask, now):
        delay_ms = self.spec.delay_ms(sum(length for _, length in ask.runs[:-1]))
        heapq.heappush(self.arriving, (now + delay_ms / 1000, seat, ask))

    def enqueue(self, now, seat, ask):
        from vllm.sampling_params import SamplingParams
        from vllm.utils.hashing import sha256
        from vllm.v1.core.kv_cache_utils import get_request_block_hasher
        from vllm.v1.request import Request

        request = Request(
            str(next(self.numbers)),
            ask.tokens()[: -ask.reply_tokens].tolist(),
            SamplingParams(max_tokens=ask.reply_tokens, ignore_eos=True),
            None,
            arrival_time=now,
            priority=ask.priority,
            block_hasher=get_request_block_hasher(self.spec.block_tokens, sha256),
        )
        self.asks[request.request_id] = seat, ask.runs[-1][0], request
        self.scheduler.add_request(request)
        self.new.add(request.request_id)
        if self.step is None:
            self.due_s = now

    def advance(self, now):
        if now < self.due_s:
            self.enqueue(*heapq.heappop(self.arriving))
            return []
        ended = self.end_step(self.step, now) if self.step else []
        self.step, self.due_s = None, inf
        # An engine with nothing to compute goes on polling, with steps that take no time.
        for _ in range(4):
            if not self.scheduler.has_requests():
                return ended
            step = self.scheduler.schedule()
            step_s = self.begin_step(step, now)
            if step.total_num_scheduled_tokens:
                self.step, self.due_s = step, now + step_s
                return ended
            self.end_step(step, now)
        self.due_s = self.loads[0][0] if self.loads else inf
        return ended

    def begin_step(self, step, now):
        spec, ms = self.spec, self.spec.step_ms
        self.preemptions += len(step.preempted_req_ids)
        self.decoding -= step.preempted_req_ids
        for name, tokens in step.num_scheduled_tokens.items():
            end = self.asks[name][2].num_computed_tokens
            if name in self.new:
                self.new.remove(name)
                ms += spec.taking_in_ms(self.asks[name][2].num_prompt_tokens)
            if name in self.decoding:
                ms += spec.decode_ms(1, end)
            else:
                ms += spec.prefill_ms(end - tokens, end)
                self.prefilled += tokens
        if transfers := step.kv_connector_metadata:
            for job, load in transfers.load_jobs.items():
                tokens = len(load.dst_spec.block_ids) * spec.block_tokens
                begins_s = max(now, self.loads[-1][0]) if self.loads else now
                self.loads.append((begins_s + tokens / spec.host_load_tokens_per_s, job, load))
                self.loaded += tokens
        return ms / 1000

    def end_step(self, step, now):
        from vllm.v1.outputs import ModelRunnerOutput

        names, sampled = list(step.num_scheduled_tokens), []
        for name in names:
            _, token, request = self.asks[name]
            if request.num_computed_tokens == request.num_tokens:
                self.decoding.add(name)
            sampled.append([token] if name in self.decoding else [])
        output = ModelRunnerOutput(req_ids=names, sampled_token_ids=sampled)
        if step.kv_connector_metadata:
            output.kv_connector_output = self.transferred(step.kv_connector_metadata, now)
        self.scheduler.update_from_output(step, output)
        ended = [name for name in names if self.asks[name][2].is_finished()]
        self.decoding.difference_update(ended)
        return [self.asks.pop(name)[0] for name in ended]

    def transferred(self, transfers, now):
        """Writes to the host tier end with their step."""
        from vllm.distributed.kv_transfer.kv_connector.v1.offloading import common
        from vllm.v1.outputs import KVConnectorOutput

        jobs, received = dict.fromkeys(transfers.store_jobs, 1), set()
        while self.loads and self.loads[0][0] <= now:
            _, job, load = self.loads.popleft()
            jobs[job] = 1
            received.add(load.req_id)
        done = common.OffloadingWorkerMetadata(completed_jobs=jobs)
        return KVConnectorOutput(finished_recving=received, kv_connector_worker_meta=done)


def make_scheduler(spec, prompts_only):
    """With vLLM's defaults, but for the sizes, priorities, and one step at a time."""
    import torch
    from vllm import config
    from vllm.utils.hashing import sha256
    from vllm.v1.attention.backends.utils import resolve_kv_cache_layout
    from vllm.v1.core.kv_cache_planning import get_global_kv_cache_groups, plan_kv_cache
    from vllm.v1.core.kv_cache_utils import init_none_hash
    from vllm.v1.core.sched.scheduler import Scheduler
    from vllm.v1.core.single_type_kv_cache_manager import FullAttentionManager
    from vllm.v1.kv_cache_interface import AttentionSpec
    from vllm.v1.structured_output import StructuredOutputManager

    layer = AttentionSpec(
        block_size=spec.block_tokens, num_kv_heads=1, head_size=64, dtype=torch.float16
    )
    offloading = config.KVTransferConfig(
        kv_connector="OffloadingConnector",
        kv_role="kv_both",
        kv_connector_extra_config={
            "cpu_bytes_to_use": spec.host_blocks * layer.page_size_bytes,
            "offload_prompt_only": prompts_only,
        },
    )
    longest = min(spec.cache_tokens, 1 << 18)
    with tempfile.TemporaryDirectory() as folder:
        shape = {"model_type": "llama", "architectures": ["LlamaForCausalLM"]}
        shape |= {"max_position_embeddings": longest, "vocab_size": 1 << 20}
        Path(folder, "config.json").write_text(json.dumps(shape))
        chosen = config.VllmConfig(
            model_config=config.ModelConfig(folder, skip_tokenizer_init=True, dtype="float16"),
            device_config=config.DeviceConfig("cpu"),
            cache_config=config.CacheConfig(block_size=spec.block_tokens),
            scheduler_config=config.SchedulerConfig(
                max_model_len=longest,
                is_encoder_decoder=False,
                max_num_seqs=spec.slots,
                max_num_batched_tokens=spec.step_tokens,
                long_prefill_token_threshold=spec.chunk_tokens,
                policy="priority",
                async_scheduling=False,
            ),
            kv_transfer_config=offloading if spec.host_blocks else None,
        )
    blocks = spec.cache_tokens // spec.block_tokens + 1  # vLLM keeps one block empty.
    resolve_kv_cache_layout(chosen, [["LBHNC"]])
    layers = [{"layer": FullAttentionManager.layer_config(layer)}]
    memory = [blocks * layer.page_size_bytes]
    cache, _ = plan_kv_cache(chosen, layers, memory, get_global_kv_cache_groups(chosen, layers))
    chosen.cache_config.num_gpu_blocks = cache.num_blocks
    assert cache.num_blocks == blocks
    init_none_hash(sha256)
    return Scheduler(chosen, cache, StructuredOutputManager(chosen), spec.block_tokens)


class Played(NamedTuple):
    latencies_s: list[float]
    prefilled: int
    loaded: int
    preemptions: int


def play(engine, seats):
    due = sorted((asks[0].after_s, seat) for seat, asks in enumerate(seats))
    asked_s, latencies_s = {}, []
    while (now := min(engine.wake_s, due[0][0] if due else inf)) < inf:
        if now < engine.wake_s:
            _, seat = heapq.heappop(due)
            asked_s[seat] = now
            engine.submit(seat, seats[seat].popleft(), now)
            continue
        for seat in engine.advance(now):
            latencies_s.append(now - asked_s.pop(seat))
            if seats[seat]:
                heapq.heappush(due, (now + seats[seat][0].after_s, seat))
    assert not asked_s, "the engine stopped with requests unanswered"
    return Played(latencies_s, engine.prefilled, engine.loaded, engine.preemptions)


def play_both(prompts_only, point):
    name, seats, seed = point
    case = CASES[name]
    engines = Vllm(case.spec, prompts_only), Standin(case.spec)
    return [play(engine, draw_seats(case, seats, seed)) for engine in engines]


def figures(plays):
    """Of all these plays together."""
    latencies_s = np.concatenate([each.latencies_s for each in plays])
    return {
        "mean_s": latencies_s.mean(),
        "p50_s": np.percentile(latencies_s, 50),
        "p99_s": np.percentile(latencies_s, 99),
        "prefilled": sum(each.prefilled for each in plays) / 1e6,
        "loaded": sum(each.loaded for each in plays) / 1e6,
        "preemptions": sum(each.preemptions for each in plays),
    }


def difference(real, ours):
    return max(abs(ours[key] / real[key] - 1) for key in JUDGED)


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--case", action="append", choices=CASES, help="by default, all")
    parser.add_argument("--seeds", type=int, default=3, help="a row is so many plays together")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument(
        "--prompts-only",
        action="store_true",
        help="vLLM writes no reply to its host tier, which is its default and not the stand-in's",
    )
    given = parser.parse_args()
    os.environ.setdefault("VLLM_LOGGING_LEVEL", "ERROR")
    rows = [(name, seats) for name in given.case or CASES for seats in CASES[name].seats]
    points = [(*row, seed) for row in rows for seed in range(1, given.seeds + 1)]
    print("A cell has vLLM's figure, and how far the stand-in's is from it.\n")
    print(f"| {' | '.join(COLUMNS)} |\n{'|---' * len(COLUMNS)}|")
    worst = 0.0
    with ProcessPoolExecutor(given.jobs) as pool:
        played = pool.map(partial(play_both, given.prompts_only), points)
        for name, seats in rows:
            pairs = list(islice(played, given.seeds))
            real, ours = map(figures, zip(*pairs, strict=True))
            worst = max(worst, difference(real, ours))
            cells = [
                f"{real[key]:.2f} {ours[key] / real[key] - 1:+.1%}" if real[key] else "0"
                for key in (*JUDGED, "loaded")
            ]
            cells.append(f"{real['preemptions']} and {ours['preemptions']}")
            cells.append(f"{max(difference(figures([a]), figures([b])) for a, b in pairs):.1%}")
            print(f"| {name} | {seats} | {' | '.join(cells)} |", flush=True)
    print(f"\nThe largest difference in latency or tokens prefilled is {worst:.1%}.")
    return int(worst > TOLERANCE)


if __name__ == "__main__":
    sys.exit(main())
