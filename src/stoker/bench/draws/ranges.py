"""The ranges of a drawn scenario's hardware and workload, as the tables of its file.

They are frozen, so that results on different days can be compared. journal/draws.md lists them.
"""

from math import exp
from typing import Any

from stoker.bench.draws.dice import Dice, short
from stoker.bench.planning.scenario import MODEL
from stoker.bench.planning.work import HEAD_TOKENS

Table = dict[str, Any]

_COEFFICIENTS = (
    "step_ms",
    "decode_ms_per_running",
    "decode_ms_per_k_context",
    "prefill_ms_per_k",
    "prefill_ms_per_k_per_k",
)
_HARDWARE = (
    (10.0, 0.15, 0.0155, 11.5, 1.28),  # A 30B mixture of experts in FP8, on one H200.
    (5.5, 0.095, 0.0114, 9.3, 0.59),  # The same in BF16, on two.
    (15.5, 0.25, 0.005, 29.4, 0.62),  # A 480B one in FP8, on eight.
)
"""Fitted to estimates, and not measured on a GPU."""

_QUICK, _SLOW = "lookup", "build"
_LOOPS = ((_QUICK,), (_SLOW,), (_QUICK, _SLOW), (_QUICK, _QUICK, _SLOW))
_TOKENS_LEAST = 16
_TEXT_TOKENS_MAX = 16_000
_TOOL_MAX_S = 600.0
_THINK_MAX_S = 3600.0


def models(dice: Dice, longest_chat: int) -> Table:
    block = dice.pick("block_tokens", (128, 256, 512))
    blocks = max(dice.count("cache_tokens", 500_000, 4_000_000), longest_chat) // block + 1
    table = {
        "instances": dice.count("instances", 4, 24),
        "slots": dice.pick("slots", (64, 128, 256)),
        "cache_tokens": blocks * block,
        "block_tokens": block,
    }
    engine = _lane(dice) if dice.chance("lane", 0.2) else _batched(dice, blocks, block)
    return engine | table | _slow(dice, 0.35)


def _lane(dice: Dice) -> Table:
    slows = dice.chance("decode_ms_per_running", 0.5)
    return {
        "engine": "lane",
        "prefill_tokens_per_s": dice.count("prefill_tokens_per_s", 10_000, 50_000),
        "decode_ms_per_token": dice.log_uniform("decode_ms_per_token", 8, 25),
        "decode_ms_per_running": dice.log_uniform("decode_ms_per_running", 0.02, 0.15) * slows,
        "retention_hints": dice.chance("retention_hints", 0.5),
    }


def _batched(dice: Dice, blocks: int, block: int) -> Table:
    hardware = zip(_COEFFICIENTS, dice.pick("hardware", _HARDWARE), strict=True)
    table = {
        "engine": "batched",
        **{key: short(value * dice.log_uniform(key, 0.7, 1.4)) for key, value in hardware},
        "step_tokens": dice.pick("step_tokens", (2048, 4096, 8192, 16_384)),
    }
    if not dice.chance("host_cache_tokens", 0.6):
        return table
    return table | {
        "host_cache_tokens": round(blocks * dice.log_uniform("host_cache_tokens", 1.5, 6)) * block,
        "host_load_tokens_per_s": dice.count("host_load_tokens_per_s", 250_000, 1_000_000),
        "host_cache_shared": dice.chance("host_cache_shared", 0.25),
    }


def sandboxes(dice: Dice) -> Table:
    """`slots` is set once the work is known."""
    table = {"instances": dice.count("instances", 3, 12), "slots": 1}
    return table | {"restore_s": dice.log_uniform("restore_s", 0.3, 5)} | _slow(dice, 0.2)


def _slow(dice: Dice, chance: float) -> Table:
    if not dice.chance("slow", chance):
        return {}
    share, factor = dice.uniform("slow.share", 0.05, 0.25), dice.log_uniform("slow.factor", 1.3, 3)
    return {"slow": {"share": share, "factor": factor}}


def load(dice: Dice) -> Table:
    """`sessions` is set once the roofline is known."""
    mean_s, sigma = dice.log_uniform("think_s", 10, 1500), dice.uniform("think_s.sigma", 0.5, 1.3)
    think = {"mean": mean_s}
    if dice.chance("think_s.sigma", 0.5):
        think = {"median": short(mean_s / exp(sigma**2 / 2)), "sigma": sigma, "max": _THINK_MAX_S}
    skewed = dice.chance("tenant_zipf", 0.8)
    return {
        "sessions": 1,
        "turns": {"min": 1, "max": dice.count("turns", 1, 12)},
        "think_s": think,
        "tenants": dice.count("tenants", 1, 200),
        "tenant_zipf": dice.uniform("tenant_zipf", 0.6, 1.5) * skewed,
    }


def bursts(dice: Dice, warmup_s: float, measure_s: float) -> list[Table]:
    if not dice.chance("burst", 0.3):
        return []
    at_s = warmup_s + round(measure_s * dice.uniform("at_s", 0.1, 0.6))
    for_s = round(measure_s * dice.uniform("for_s", 0.05, 0.25))
    return [{"at_s": at_s, "for_s": for_s, "factor": dice.log_uniform("factor", 1.2, 2.5)}]


def kinds(dice: Dice) -> list[Table]:
    drawn = [_kind(dice / name, name) for name in "abc"[: dice.pick("count", (1, 1, 2, 2, 3))]]
    drawn[-1]["own_tenant"] = len(drawn) > 1 and dice.chance("own_tenant", 0.25)
    return drawn


def _kind(dice: Dice, name: str) -> Table:
    used, tenanted = dice.pick("loop", _LOOPS), dice.chance("tenant_tokens", 0.7)
    tools = {_QUICK: _quick_tool(dice / _QUICK), _SLOW: _slow_tool(dice / _SLOW)}
    depends = dice.chance("depends_share", 0.6)
    return {
        "name": name,
        "share": dice.log_uniform("share", 1, 8),
        "system_tokens": dice.count("system_tokens", 1000, 20_000),
        "tenant_tokens": dice.count("tenant_tokens", 1000, 20_000) * tenanted,
        "brief_tokens": _tokens(dice / "brief_tokens", 300, 20_000, 4),
        "task_tokens": _tokens(dice / "task_tokens", 200, 50_000, 4),
        "agents": _span(dice / "agents", 1, 24),
        "steps": _span(dice / "steps", 6, 80),
        "loop": [step for tool in used for step in (MODEL, tool)],
        "output_tokens": _tokens(dice / "output_tokens", 60, 600, 40, _TEXT_TOKENS_MAX),
        "depends_share": dice.uniform("depends_share", 0.05, 0.5) * depends,
        "tools": {tool: table for tool, table in tools.items() if tool in used},
    }


def _quick_tool(dice: Dice) -> Table:
    return {"seconds": _seconds(dice, 0.1, 2), "result_tokens": _result(dice)}


def _slow_tool(dice: Dice) -> Table:
    usual = _seconds(dice, 2, 30)
    share, alpha = dice.log_uniform("tail", 0.005, 0.05), dice.uniform("alpha", 1.2, 2.5)
    tail = {"share": share, "alpha": alpha, "min": short(5 * usual["median"]), "max": _TOOL_MAX_S}
    mixture = [{"share": round(1 - share, 6)} | usual, tail]
    varies = dice.chance("session_sigma", 0.7)
    return {
        "seconds": mixture if dice.chance("tail", 0.5) else usual,
        "result_tokens": _result(dice),
        "session_sigma": dice.uniform("session_sigma", 0.2, 0.8) * varies,
        "stateful": dice.chance("stateful", 0.6),
    }


def _seconds(dice: Dice, low: float, high: float) -> Table:
    median, sigma = dice.log_uniform("seconds", low, high), dice.uniform("sigma", 0.3, 1.2)
    return {"median": median, "sigma": sigma, "min": 0.05, "max": _TOOL_MAX_S}


def _result(dice: Dice) -> Table:
    return _tokens(dice / "result_tokens", 100, 2500, 12, _TEXT_TOKENS_MAX)


def _tokens(dice: Dice, low: int, high: int, clip: int, most: int | None = None) -> Table:
    """Log-normal, with a median between `low` and `high`, and clipped at `clip` times that."""
    median, sigma = dice.count("median", low, high), dice.uniform("sigma", 0.3, 1.2)
    largest = min(clip * median, most or clip * median)
    return {"median": median, "sigma": sigma, "min": _TOKENS_LEAST, "max": largest}


def _span(dice: Dice, low: int, high: int) -> Table:
    most = dice.count("max", low, high)
    return {"min": max(1, round(most * dice.uniform("min", 0.1, 0.7))), "max": most}


def longest_chat(kind: Table, turns: int) -> int:
    """No chat of this kind can have more tokens, whatever the scenario's seed."""
    brief, reply = kind["brief_tokens"]["max"], kind["output_tokens"]["max"]
    result = max(tool["result_tokens"]["max"] for tool in kind["tools"].values())
    rounds = (kind["steps"]["max"] + 1) // 2
    agent = brief + kind["task_tokens"]["max"] + HEAD_TOKENS + rounds * (reply + result)
    planner = turns * (brief + 2 * reply + kind["agents"]["max"] * HEAD_TOKENS)
    return int(kind["system_tokens"] + kind["tenant_tokens"] + max(agent, planner))
