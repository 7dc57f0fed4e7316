"""The CPU time of a local controller's decision: one event, and the polls that follow it.

300,000 pending futures on 650 instances are 460 for each.
"""

import time
from heapq import heappop, heappush
from random import Random
from statistics import quantiles

from stoker.policy.interface import Job, Setting, Warm
from stoker.policy.registry import load_policy
from stoker.protocol.outcomes import OK, Result, Timing
from stoker.protocol.signals import Hint, Instance, Length
from stoker.protocol.transcript import Transcript

STEPS, SLOTS = 20_000, 64


def measure(instance: Instance, pending: int) -> str:
    rng, now, ticked_s = Random(0), 0.0, 0.0
    scheduler = load_policy("aware").scheduler(instance, Setting("node", rng, 1.0, {}))
    running, decisions, ticks = [], [], []

    def decide(hook, *args):
        began_ns = time.thread_time_ns()
        hook(*args, now)
        started = [*iter(lambda: scheduler.next_job(now), None), *scheduler.orders(now)]
        decisions.append((time.thread_time_ns() - began_ns) / 1000)
        for each in started:
            if isinstance(each, Job | Warm):
                seconds = rng.expovariate(0.3 if isinstance(each, Job) else 10)
                heappush(running, (now + seconds, seconds, each))

    def ask(number, transcript):
        hint = Hint(3.0, tenant=str(int(rng.paretovariate(1))), length=rng.choice(list(Length)))
        hint.floor_s = hint.age_s = rng.expovariate(0.01)
        job = Job(str(number), f"{hint.tenant} {number // 4}", "name", hint, now, True)
        if instance.cache_tokens:
            if transcript is None or len(transcript) > 40:
                transcript = Transcript([b"system" * 2000])
            transcript.append(rng.randbytes(2000))
            job.chat, job.transcript = job.key, transcript
        decide(scheduler.enqueue, job)

    for number in range(pending):
        ask(number, None)
    for _ in range(STEPS):
        now, seconds, ended = heappop(running)
        if now > ticked_s + 0.25:
            began_ns, ticked_s = time.thread_time_ns(), now
            scheduler.load(now)
            ticks.append((time.thread_time_ns() - began_ns) / 1000)
        timing = Timing(service_s=seconds, output_tokens=1 + int(50 * seconds))
        if isinstance(ended, Warm):
            timing.prompt_tokens, timing.output_tokens = ended.cut.tokens, 1
            decide(scheduler.warmed, ended, Result(OK, b"", timing))
            continue
        if ended.transcript:
            timing.prompt_tokens = ended.transcript.sizes[-1] // 4
            ended.transcript.append(b"reply" * 100)
        decide(scheduler.finished, ended, Result(OK, b"", timing))
        ask(int(ended.key), ended.transcript)
    each, tick = quantiles(decisions, n=100), quantiles(ticks, n=100)
    return f"p50 {each[49]:.0f} us, p99 {each[98]:.0f} us; a tick {tick[49]:.0f} and {tick[98]:.0f}"


if __name__ == "__main__":
    for instance in Instance("s", "sandbox", SLOTS), Instance("m", "model", SLOTS, 3 << 20, 512):
        for pending in 30, 460:
            print(f"{instance.pool}, {pending} pending: {measure(instance, pending)}")
