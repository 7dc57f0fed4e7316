"""A worker for vLLM's server that needs none of its compiled kernels.

The makers' wheel has kernels for GPUs only. So this runs the model with `transformers`, one
request at a time, and keeps keys and values in the blocks that vLLM's scheduler hands out. A wrong
cache hit therefore gives a wrong reply. Of the sampling options it knows only the temperature
and `allowed_token_ids`.
"""

import time
from dataclasses import dataclass

import torch
import xgrammar
from transformers import AutoModelForCausalLM, DynamicCache
from vllm.v1.core.single_type_kv_cache_manager import FullAttentionManager
from vllm.v1.kv_cache_interface import AttentionSpec
from vllm.v1.outputs import ModelRunnerOutput
from vllm.v1.worker.worker_base import CompilationTimes, WorkerBase


@dataclass
class Running:
    tokens: list[int]
    blocks: list[int]
    computed: int
    temperature: float
    allowed: list[int] | None


class Worker(WorkerBase):
    def init_device(self):
        self.requests, self.logits = {}, {}

    def load_model(self):
        self.model = AutoModelForCausalLM.from_pretrained(self.model_config.model, dtype="float32")

    def get_supported_tasks(self):
        return ("generate",)

    def get_supported_kv_cache_layouts(self):
        return ["LBHNC"]

    def get_kv_cache_layer_configs(self):
        shape = self.model.config
        self.layer = AttentionSpec(
            block_size=self.cache_config.block_size,
            num_kv_heads=shape.num_key_value_heads,
            head_size=shape.head_dim,
            dtype=torch.float32,
        )
        layer = FullAttentionManager.layer_config(self.layer)
        return {f"layers.{n}": layer for n in range(shape.num_hidden_layers)}

    def determine_available_memory(self):
        blocks = self.cache_config.num_gpu_blocks_override
        return blocks * self.layer.page_size_bytes * self.model.config.num_hidden_layers

    def initialize_from_config(self, cache):
        layer, layers = self.layer, self.model.config.num_hidden_layers
        slots = cache.num_blocks * layer.block_size
        self.memory = torch.zeros(layers, 2, 1, layer.num_kv_heads, slots, layer.head_size)

    def compile_or_warm_up_model(self):
        return CompilationTimes(0.0, 0.0)

    def reset_encoder_cache(self):
        """It has no encoder."""

    def execute_model(self, step):
        for name in step.finished_req_ids:
            self.requests.pop(name, None)
        for new in step.scheduled_new_reqs:
            self.requests[new.req_id] = Running(
                list(new.prefill_token_ids),
                list(new.block_ids[0]),
                new.num_computed_tokens,
                new.sampling_params.temperature,
                new.sampling_params.allowed_token_ids,
            )
        old = step.scheduled_cached_reqs
        for name, blocks in zip(old.req_ids, old.new_block_ids, strict=True):
            self.requests[name].blocks += blocks[0] if blocks else []
        self.logits = {
            name: self.forward(self.requests[name], count)
            for name, count in step.num_scheduled_tokens.items()
        }
        return None if self.logits else self.sample_tokens(None)

    @torch.no_grad()
    def forward(self, request, count):
        start, end, size = request.computed, request.computed + count, self.layer.block_size
        slots = (torch.tensor(request.blocks)[:, None] * size + torch.arange(size)).flatten()
        past = DynamicCache(map(tuple, self.memory.index_select(4, slots[:start])))
        new = torch.tensor([request.tokens[start:end]])
        logits = self.model(new, past_key_values=past, logits_to_keep=1).logits[0]
        for kept, layer in zip(self.memory, past.layers, strict=True):
            made = torch.stack([layer.keys[:, :, start:], layer.values[:, :, start:]])
            kept.index_copy_(3, slots[start:end], made)
        request.computed = end
        return logits

    def sample_tokens(self, grammars):
        if grammars:
            names = grammars.structured_output_request_ids
            for name, mask in zip(names, grammars.grammar_bitmask, strict=True):
                xgrammar.apply_token_bitmask_inplace(self.logits[name], torch.tensor(mask)[None])
        sampled = [self.sample(self.requests[name], row) for name, row in self.logits.items()]
        return ModelRunnerOutput(req_ids=list(self.logits), sampled_token_ids=sampled)

    def sample(self, request, logits):
        if request.computed < len(request.tokens):
            return []
        if request.allowed:
            mask = torch.full_like(logits, -torch.inf)
            mask[..., request.allowed] = 0
            logits = logits + mask
        if request.temperature:
            token = torch.multinomial((logits / request.temperature).softmax(-1), 1)
        else:
            token = logits.argmax()
        request.tokens.append(int(token))
        return request.tokens[-1:]


class TimedWorker(Worker):
    """It runs no model. Each step takes as long as `gpu-trace` says that a GPU would."""

    def initialize_from_config(self, cache):
        """It keeps no keys or values."""

    def execute_model(self, step):
        self.step_ms = 5.5
        output = super().execute_model(step)
        time.sleep(self.step_ms / 1000 * bool(self.logits))
        return output

    def forward(self, request, count):
        k, position_k = count / 1000, (request.computed + count / 2) / 1000
        self.step_ms += k * (9.3 + 0.59 * position_k) if count > 1 else 0.095 + 0.0114 * position_k
        request.computed += count

    def sample(self, request, logits):
        if request.computed < len(request.tokens):
            return []
        request.tokens.append(1000 + len(request.tokens) % 1000)
        return request.tokens[-1:]
