"""Run the model, several runs at once. Each argument is one run: a scenario, then KEY=VALUE words.

    python experiments/policy_model/run.py "peak n=44000" "peak n=44000 gate=0"

`n`, `scale`, `seed`, `policy`, `cap`, `hosts`, `drain` and `timeline` are the run's. A key such as
`gate.OVERDUE_EXCESS` sets a constant of the policy. Any other key with a dot is the scenario's, and
the rest are policy options.
"""

import gc
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from importlib import import_module
from statistics import fmean

from model import World

from stoker.bench.scenario import read_scenario


def quantile(values, share):
    return sorted(values)[min(len(values) - 1, int(share * len(values)))] if values else 0.0


def play(text):
    gc.disable()
    began = time.process_time()
    name, *words = text.split()
    keys = dict(word.split("=", 1) for word in words)
    for key in [key for key in keys if key.partition(".")[2].isupper()]:
        module, _, constant = key.partition(".")
        setattr(import_module(f"stoker.policy.aware.{module}"), constant, float(keys.pop(key)))
    sets = [f"{key}={keys.pop(key)}" for key in list(keys) if "." in key]
    if "n" in keys:
        sets.append(f"load.sessions={keys.pop('n')}")
    scale, seed = float(keys.pop("scale", 0.04)), int(keys.pop("seed", 1))
    scenario = read_scenario(name, sets=sets, scale=scale, seed=seed)
    policy, hosts = keys.pop("policy", "aware"), int(keys.pop("hosts", 2))
    drain_s, timeline = float(keys.pop("drain", 600)), keys.pop("timeline", None)
    cap = round(float(keys.pop("cap", 1e9)) * scale)
    options = {key: float(value) for key, value in keys.items()}
    world = World(scenario, policy, options, hosts, cap)
    world.run(min(drain_s, scenario.run.drain_s))
    lines = [f"{text}\n    {figures(world, scale)} cpu={time.process_time() - began:.0f}"]
    return "\n".join(lines + (list(history(world)) if timeline else []))


def figures(world, scale):
    turns = world.turns + list(world.open_turns.values())
    times = [turn.get("done", world.now) - turn["asked"] for turn in turns]
    slowdowns = [took / turn["floor"] for took, turn in zip(times, turns, strict=True)]
    short = [pair for pairs in world.short.values() for pair in pairs]
    counts, window_s = world.counts, world.scenario.run.measure_s
    lane_s, steps = window_s * len(world.servers), max(1, counts["steps"])
    late = " ".join(f"{k}={100 * n / len(short):.2f}" for k, n in world.late.most_common(5))
    return (
        "slow={:.3f}/{:.3f}/{:.2f}".format(*(quantile(slowdowns, q) for q in (0.5, 0.99, 0.999)))
        + " short={:.2f}/{:.2f}".format(*(quantile([p[i] for p in short], 0.99) for i in (0, 1)))
        + f" hit={counts['hit'] / max(1, counts['known']):.4f}"
        f" tph={counts['turns'] * 3600 / window_s / scale:.0f}"
        f" steps/s={steps / window_s / scale:.0f}"
        f" max/med={max(times) / quantile(times, 0.5):.1f}"
        f" lane={counts['lane_s'] / lane_s:.3f}({counts['warm_lane_s'] / lane_s:.3f}) "
        + " ".join(f"{k}={counts[k] / steps:.3f}" for k in ("warms", "ranks", "moves", "held"))
        + f" ref={counts['refusals']} late%[{late}]"
    )


def history(world):
    for now, summaries, directive, loads in world.timeline:
        servers = [load for load in loads if load.instance[0] == "m"]
        boxes = [load.running + load.queued for load in loads if load.instance[0] == "s"]
        fills = [load.cache_fill for load in servers]
        yield (
            f"  {now:5.0f} run={sum(s.running_agents for s in summaries)}"
            f" held={sum(s.gated_agents for s in summaries)}"
            f" budget={(directive and directive.running_agents_max) or 0:.0f}"
            f" lane={fmean(load.prefill_busy for load in servers):.2f}"
            f" fill={min(fills):.2f}/{fmean(fills):.2f}/{max(fills):.2f}"
            f" slots={fmean(load.running + load.queued for load in servers):.0f}"
            f" pressure={directive.pressure if directive else 0:.2f}"
            f" line={sum(s.waiting_sessions for s in summaries)}"
            f" box={min(boxes)}/{fmean(boxes):.0f}/{max(boxes)}"
        )


if __name__ == "__main__":
    with ProcessPoolExecutor(int(os.environ.get("JOBS", 12)), max_tasks_per_child=1) as pool:
        for run in [pool.submit(play, text) for text in sys.argv[1:]]:
            print(repr(run.exception()) if run.exception() else run.result(), flush=True)
