"""How each real engine is started on a CPU, and what it says of itself."""

import asyncio
import json
import os
import shutil
import signal
from contextlib import contextmanager, suppress
from pathlib import Path

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

from stoker.cluster.configuration.layout import free_port
from stoker.cluster.machine.processes import ChildProcess
from stoker.config import InstanceConfig

FOLDER = Path(os.environ.get("STOKER_REAL", "")).resolve()
KEY, SLOTS, CONTEXT_TOKENS, CACHE_TOKENS = "key-of-the-engine", 4, 1024, 4096
PYTHON_ENV = {
    "PYTHONPATH": str(Path(__file__).parent / "cpu"),
    "CUDA_VISIBLE_DEVICES": "",
    "HF_HUB_OFFLINE": "1",
    "OMP_NUM_THREADS": "1",
}


class Server:
    """Each kind reads the engine's own counts: of the requests that it holds, and of tokens."""

    env = None

    def __init__(self, name, adapter, folder):
        self.name, self.adapter, self.log, self.child = name, adapter, folder / f"{name}.log", None

    def start(self):
        if self.child is None or self.child.exit_code is not None:
            self.port = free_port()
            self.url = f"http://127.0.0.1:{self.port}"
            address = ["--host", "127.0.0.1", "--port", str(self.port), "--api-key", KEY]
            command = [*map(str, self.program()), *self.flags.split(), *address]
            self.child = ChildProcess(command, self.log, self.env)

    def kill(self):
        self.child.kill()

    def instance(self):
        return InstanceConfig(
            name=self.name,
            pool="small",
            slots=SLOTS,
            url=self.url,
            engine=self.adapter,
            api_key_env="ENGINE_KEY",
        )

    async def call(self, path, body=None):
        method, headers = "GET" if body is None else "POST", {"Authorization": f"Bearer {KEY}"}
        async with aiohttp.request(method, f"{self.url}/{path}", json=body, headers=headers) as got:
            got.raise_for_status()
            return await got.text()

    async def is_up(self):
        assert self.child.exit_code is None, self.child.log_tail()
        with suppress(aiohttp.ClientError):
            await self.call("health")
            return True

    async def is_idle(self):
        return not await self.requests()

    async def metric(self, *names, **labels):
        families = text_string_to_metric_families(await self.call("metrics"))
        samples = [each for family in families for each in family.samples if each.name in names]
        return sum(each.value for each in samples if labels.items() <= each.labels.items())

    def signal_scheduler(self, number):
        """Spare the process that serves HTTP, unless there is no other."""
        for pid in self.child.pids()[1:] or self.child.pids():
            os.kill(pid, number)

    def kill_scheduler(self):
        self.signal_scheduler(signal.SIGKILL)

    @contextmanager
    def hung(self):
        self.signal_scheduler(signal.SIGSTOP)
        try:
            yield
        finally:
            self.child.signal(signal.SIGCONT)


class LlamaCpp(Server):
    flags = f"-np {SLOTS} -c {CACHE_TOKENS} -t 1 --metrics"

    def program(self):
        program = shutil.which("llama-server") or FOLDER / "llama" / "bin" / "llama-server"
        return [program, "-m", FOLDER / "model.gguf"]

    async def requests(self):
        return await self.metric("llamacpp:requests_processing", "llamacpp:requests_deferred")

    async def is_idle(self):
        """While it is asked for its metrics many times a second, it misses a closed connection."""
        if not (idle := await super().is_idle()):
            await asyncio.sleep(2)
        return idle

    async def prefilled(self):
        return await self.metric("llamacpp:prompt_tokens_total")

    async def generated(self):
        return await self.metric("llamacpp:n_decode_total")


class SGLang(Server):
    flags = f"""--served-model-name small --context-length {CONTEXT_TOKENS}
        --max-running-requests {SLOTS} --max-total-tokens {CACHE_TOKENS}
        --enable-priority-scheduling --enable-session-radix-cache --enable-cache-report
        --tool-call-parser qwen --enable-metrics --device cpu --attention-backend torch_native
        --sampling-backend pytorch --disable-overlap-schedule --sleep-on-idle"""
    env = PYTHON_ENV | {"SGLANG_USE_CPU_ENGINE": "1"}

    def program(self):
        python = FOLDER / "sglang" / "bin" / "python"
        return [python, "-m", "sglang.launch_server", "--model-path", FOLDER / "model"]

    async def requests(self):
        (load,) = json.loads(await self.call("v1/loads"))["loads"]
        return load["num_running_reqs"] + load["num_waiting_reqs"]

    async def prefilled(self):
        return await self.metric("sglang:realtime_tokens_total", mode="prefill_compute")

    async def generated(self):
        return await self.metric("sglang:realtime_tokens_total", mode="decode")

    async def abort_all(self):
        await self.call("abort_request", {"abort_all": True})


class Vllm(Server):
    flags = f"""--served-model-name small --max-model-len {CONTEXT_TOKENS} --max-num-seqs {SLOTS}
        --block-size 16 --num-gpu-blocks-override {CACHE_TOKENS // 16}
        --scheduling-policy priority --enable-prompt-tokens-details
        --enable-auto-tool-choice --tool-call-parser hermes
        --worker-cls vllm_worker.Worker --enforce-eager --dtype float32"""
    env = PYTHON_ENV | {
        "VLLM_TARGET_DEVICE": "cpu",
        "VLLM_CPU_OMP_THREADS_BIND": "nobind",
        "VLLM_ENABLE_V1_MULTIPROCESSING": "0",  # The worker then runs in the scheduler's process.
        "VLLM_HOST_IP": "127.0.0.1",
        "VLLM_NO_USAGE_STATS": "1",
        "VLLM_SERVER_DEV_MODE": "1",  # For /abort_requests.
    }

    def program(self):
        return [FOLDER / "vllm" / "bin" / "vllm", "serve", FOLDER / "model"]

    async def requests(self):
        return await self.metric("vllm:num_requests_running", "vllm:num_requests_waiting")

    async def prefilled(self):
        return await self.metric("vllm:prompt_tokens_by_source_total", source="local_compute")

    async def generated(self):
        return await self.metric("vllm:generation_tokens_total")

    async def abort_all(self):
        await self.call("abort_requests", {})


SERVERS = {"llamacpp": LlamaCpp, "sglang": SGLang, "vllm": Vllm}
