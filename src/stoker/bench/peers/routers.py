"""SGLang's and vLLM's routers, and how to give each its best. `journal/peers.md` has the trials."""

import asyncio
import json
import sys
from abc import abstractmethod
from collections.abc import AsyncIterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from importlib.util import find_spec
from math import ceil
from pathlib import Path
from typing import Any, ClassVar

import aiohttp

from stoker.bench.kit import MODEL_POOL
from stoker.bench.peers.peer import Peer, RoutingHints
from stoker.cluster.configuration.layout import free_port
from stoker.cluster.machine.processes import ChildProcess
from stoker.errors import ConfigError, Unavailable
from stoker.net.ports import LOOPBACK
from stoker.standins.routes import MODEL
from stoker.standins.spec import ModelSpec

_START_S = 120.0
_FOREVER_S = 86_400


class _Router(Peer):
    package: ClassVar[str]

    @abstractmethod
    def flags(self) -> dict[str, object]:
        """None stands for a flag with no value."""

    @asynccontextmanager
    async def routing(self, urls: Sequence[str], folder: Path) -> AsyncIterator[str]:
        if find_spec(self.package) is None:
            raise ConfigError(f'{self.package} is missing. Install "stoker[bench]", on Linux.')
        count = ceil(len(urls) / self.options.get("servers_per_router", len(urls)))
        async with AsyncExitStack() as stack:
            routers = []
            for number in range(count):
                port, servers = free_port(), urls[number::count]
                child = ChildProcess(
                    self._command(port, servers), folder / "logs" / f"router-{number}.log"
                )
                stack.callback(child.kill)
                routers.append((child, f"http://{LOOPBACK}:{port}", len(servers)))
            for router in routers:
                await _until_routing(*router)
            yield " ".join(url for _, url, _ in routers)
            for child, _, _ in routers:
                _check(child)

    def _cache_bytes(self) -> int:
        """The text that one server can keep. Its host tier holds a copy of what its GPU has."""
        spec = self.scenario.models.spec()
        return max(spec.cache_tokens, spec.host_cache_tokens) * spec.bytes_per_token

    def _whole_s(self, scenario_s: float) -> int:
        return max(1, round(scenario_s / self.speed))

    def _command(self, port: int, urls: Sequence[str]) -> list[str]:
        flags = {
            "host": LOOPBACK,
            "port": port,
            "prometheus-host": LOOPBACK,
            "prometheus-port": free_port(),
            "worker-startup-check-interval": 1,
            "request-timeout-secs": _FOREVER_S,
            "disable-circuit-breaker": None,
            **self.flags(),
        }
        command = [sys.executable, "-m", f"{self.package}.launch_router", "--worker-urls", *urls]
        for flag, value in flags.items():
            command += [f"--{flag}"] if value is None else [f"--{flag}", str(value)]
        return command


def _check(child: ChildProcess) -> None:
    if child.exit_code is not None:
        raise Unavailable(f"the router died:\n{child.log_tail()}")


async def _until_routing(child: ChildProcess, url: str, servers: int) -> None:
    """A router that has not yet met all its servers would pile the first agents on a few."""
    with suppress(TimeoutError):
        async with asyncio.timeout(_START_S), aiohttp.ClientSession() as http:
            while True:
                _check(child)
                with suppress(aiohttp.ClientError):
                    async with http.get(f"{url}/workers") as response:
                        workers = (await response.json())["workers"]
                    if sum(worker["is_healthy"] for worker in workers) == servers:
                        return
                await asyncio.sleep(0.1)
    raise Unavailable(f"the router did not find its {servers} servers:\n{child.log_tail()}")


class SGLang(_Router):
    package = "sglang_router"
    tuned: ClassVar[dict[str, Any]] = {
        "policy": "",
        "assignment_mode": "min_load",
        "balance_abs_threshold": 32,
        "cache_threshold": 0.3,
        "sticks": "agent",
    }

    def flags(self) -> dict[str, object]:
        best = "cache_aware" if self.scenario.load.trace else "manual"
        return {
            "log-level": "warn",
            "policy": self.options["policy"] or best,
            "assignment-mode": self.options["assignment_mode"],
            "balance-abs-threshold": self.options["balance_abs_threshold"],
            "cache-threshold": self.options["cache_threshold"],
            "max-tree-size": 2 * self._cache_bytes(),
            "eviction-interval-secs": self._whole_s(60),
        }

    def headers(self, caller: RoutingHints) -> dict[str, str]:
        return {"X-SMG-Routing-Key": str(getattr(caller, self.options["sticks"]))}


class Smg(SGLang):
    """The successor of SGLang's router.

    Its overload protection (8 waiting, or 0.8 of the cache in use) is put out of reach. It moves
    chats off a busy server, and on batched engines their prefills then swamp the others.
    """

    package = "smg"
    tuned: ClassVar[dict[str, Any]] = SGLang.tuned | {
        "assignment_mode": "",
        "balance_abs_threshold": 64,
        "balance_rel_threshold": 1.5,
        "pins": True,
        "overload_waiting": 1000,
        "overload_usage": 1.0,
    }

    def flags(self) -> dict[str, object]:
        options = self.options
        policy = options["policy"] or "cache_aware"
        mode = "min_load" if policy == "manual" else "delegate"
        flags = super().flags() | {
            "policy": policy,
            "assignment-mode": options["assignment_mode"] or mode,
            "balance-rel-threshold": options["balance_rel_threshold"],
            "worker-overload-waiting-requests": options["overload_waiting"],
            "worker-overload-token-usage": options["overload_usage"],
            # Unlike its predecessor's, this limit is on all the servers' text together.
            "max-tree-size": self._cache_bytes() * self.scenario.models.instances,
            "load-monitor-interval": 1,
            "worker-warmup-secs": self._whole_s(60),
            "max-concurrent-requests": 0,
            "disable-tokenizer-autoload": None,
        }
        return flags | ({"sticky-sessions": None} if options["pins"] else {})

    def fields(self, caller: RoutingHints) -> dict[str, Any]:
        """It routes only the model that the servers say they have."""
        return {"model": MODEL}


class _VllmRouter(_Router):
    package = "vllm_router"

    def flags(self) -> dict[str, object]:
        return {"log-level": "error", "listen-backlog": 4096, "max-concurrent-requests": 1 << 20}


class VllmSticky(_VllmRouter):
    tuned: ClassVar[dict[str, Any]] = {"policy": "sticky_least_loaded", "finishes": True}

    def flags(self) -> dict[str, object]:
        return super().flags() | {"policy": self.options["policy"]}

    def headers(self, caller: RoutingHints) -> dict[str, str]:
        return {"X-Session-ID": caller.agent}

    async def finish(self, http: aiohttp.ClientSession, url: str, agent: str) -> None:
        if self.options["finishes"]:
            with suppress(aiohttp.ClientConnectionError):
                async with http.post(
                    f"{url}/finish_session", params={"session_id": agent}
                ) as response:
                    await response.read()
                    response.raise_for_status()


class VllmProgram(_VllmRouter):
    """Each agent is a program, told all that the router can use: its role, what it does next,
    and which call is its last. Durations here are scenario seconds."""

    tuned: ClassVar[dict[str, Any]] = {
        "capacity_share": 0.95,
        "binding_strategy": "least_program_count",
        "global_queue": True,
        "resume_order": "mru",
        "cross_rank_headroom_ratio": 1.2,
        "waiting_threshold": 8,
        "retention_s": 0.0,
        "predicts": True,
        "force_resume_s": 300.0,
        "max_segment_rounds": 1000,
        "binding_only": False,
        "servers_per_router": 4,
        "spreads": False,
        "metrics_s": 1.0,
        "paused_s": 1800.0,
    }

    def flags(self) -> dict[str, object]:
        return super().flags() | {
            "policy": "consistent_hash",
            "enable-program-scheduling": None,
            "program-scheduling-config-json": json.dumps(self._scheduling()),
        }

    def fields(self, caller: RoutingHints) -> dict[str, Any]:
        context: dict[str, object] = {
            "program_id": caller.agent,
            "step_id": caller.step,
            "expected_resume": not caller.last,
            "workflow_profile_id": MODEL_POOL,
            "agent_role": caller.role,
            "spawn_reason": caller.after,
        }
        if self.options["retention_s"]:
            # A planner that waits for its agents or its user should not hold a seat.
            waits = caller.role == "planner" and caller.after in ("model", "wait")
            held_s = 0.0 if waits else self.options["retention_s"]
            context["kv_retention_ttl_seconds"] = held_s / self.speed
        return {"vllm_xargs": {"agentic_context": context}}

    def _scheduling(self) -> dict[str, Any]:
        options, models, speed = self.options, self.scenario.models, self.speed
        passed_on = (
            "binding_strategy",
            "global_queue",
            "resume_order",
            "cross_rank_headroom_ratio",
            "max_segment_rounds",
            "binding_only",
        )
        return {name: options[name] for name in passed_on} | {
            "token_capacity_per_dp_rank": int(models.cache_tokens * options["capacity_share"]),
            "max_active_programs_per_target": 4096,
            "admission_waiting_request_threshold": options["waiting_threshold"],
            "decode_buffer_tokens": 512,
            "metrics_interval_seconds": options["metrics_s"] / speed,
            "queue_timeout_seconds": _FOREVER_S,
            "force_resume_timeout_seconds": options["force_resume_s"] / speed,
            "paused_retention_ttl_seconds": options["paused_s"] / speed,
            "shared_prefix_freshness_warmup_seconds": 100 / speed,
            "max_acting_ttl_seconds": 600 / speed,
            **_cost_models(models.spec(), speed),
            "prediction_profile": {
                "mode": "active" if options["predicts"] else "off",
                "return_time_bucket_bounds_seconds": [s / speed for s in (1, 2, 5, 10, 20, 40, 80)],
                "return_time_horizon_seconds": 80 / speed,
            },
        }


def _cost_models(spec: ModelSpec, speed: float) -> dict[str, dict[str, float]]:
    """The stand-in's exact costs, in the real seconds that a calibration would find. Intake and
    the front end are left out: the router prices a miss, and a hit pays those too."""
    ms, batched = 1 / 1000 / speed, spec.engine == "batched"
    per_k_ms = spec.prefill_ms_per_k if batched else 1e6 / spec.prefill_tokens_per_s
    step_ms = spec.step_ms if batched else spec.decode_ms_per_token
    return {
        "prefill_cost_model": {
            "intercept_seconds": batched * spec.step_ms * ms,
            "linear_seconds_per_1k_tokens": per_k_ms * ms,
            "quadratic_seconds_per_1k_tokens_squared": batched
            * spec.prefill_ms_per_k_per_k
            / 2
            * ms,
            "decode_throughput_alpha": 0.15,
        },
        "decode_throughput_model": {
            "fixed_step_seconds": max(step_ms, 0.001) * ms,
            "batch_step_seconds_per_request": spec.decode_ms_per_running * ms,
            "context_step_seconds_per_token": batched * spec.decode_ms_per_k_context / 1000 * ms,
        },
    }
