"""Sets up what `tests/real` needs in FOLDER: a small model, and engines that serve it on a CPU.

Usage: real_engine.py FOLDER ENGINE...

An engine is llamacpp, sglang or vllm.
"""

import json
import re
import shutil
import subprocess
import sys
import venv
from importlib.metadata import distributions
from pathlib import Path

import gguf
import numpy as np
import safetensors
from huggingface_hub import snapshot_download

MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
FILES = ["*config.json", "tokenizer.json", "model.safetensors"]
RELEASES = {"sglang": "1.0.1", "vllm": "0.36.0"}
TORCH = {"sglang": ["torch==2.14.1", "torchvision==0.29.1"], "vllm": ["torch==2.13.0", "triton"]}
"""In place of the releases that they pin. vLLM asks for Triton even where it does not use it."""
LEFT_OUT = re.compile(
    r"torch|cuda|nvidia|nvshmem|nvtx|pynv|flashinfer|sgl-|sglang-|tilelang|tokenspeed|tml-|timm"
    r"|\w+-kernels|fastsafetensors|instanttensor|modelscope|.*extra ==",
    re.IGNORECASE,
)
"""PyTorch, and requirements for GPUs, video, sound and other model hubs."""


def get_python_engine(prefix: Path, name: str) -> None:
    """Install the makers' own wheel in an environment of its own, without its GPU libraries."""
    release, stamp = f"{name}=={RELEASES[name]}", prefix / "release.txt"
    if stamp.exists() and stamp.read_text() == release:
        return
    print(f"Installing {release} into {prefix} ...")
    venv.create(prefix, clear=True, with_pip=True)
    install = [prefix / "bin" / "pip", "install", "-q", "--no-compile", "--no-warn-conflicts"]
    subprocess.run([*install, "--no-deps", release], check=True)
    (wheel,) = distributions(name=name, path=list(map(str, prefix.glob("lib/*/site-packages"))))
    needs = [need for need in wheel.requires if not LEFT_OUT.match(need)]
    subprocess.run([*install, *TORCH[name], *needs], check=True)
    stamp.write_text(release)


def get_llamacpp(prefix: Path) -> None:
    if shutil.which("llama-server") or (prefix / "bin" / "llama-server").exists():
        return
    conda = next(filter(None, map(shutil.which, ("micromamba", "mamba", "conda"))), None)
    if conda is None:
        sys.exit("Put llama.cpp's llama-server on PATH, or micromamba so that it can be fetched.")
    print(f"Fetching llama.cpp from conda-forge into {prefix} ...")
    channel = ["--override-channels", "-c", "conda-forge"]
    subprocess.run([conda, "create", "-yq", "-p", prefix, *channel, "llama.cpp=*=cpu*"], check=True)


def add_shape(writer: gguf.GGUFWriter, config: dict) -> None:
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_rope_freq_base(config["rope_theta"])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])


def add_tokenizer(writer: gguf.GGUFWriter, source: Path) -> None:
    tokenizer = json.loads((source / "tokenizer.json").read_bytes())
    vocabulary, kinds = tokenizer["model"]["vocab"], gguf.TokenType
    special = {token["content"] for token in tokenizer["added_tokens"] if token["special"]}
    tokens = sorted(vocabulary, key=vocabulary.get)
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("smollm")
    writer.add_token_list(tokens)
    writer.add_token_types([kinds.CONTROL if t in special else kinds.NORMAL for t in tokens])
    gguf.SpecialVocab(source, load_merges=True).add_to_gguf(writer)


def add_weights(writer: gguf.GGUFWriter, source: Path, config: dict) -> None:
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    heads = {"q_proj": config["num_attention_heads"], "k_proj": config["num_key_value_heads"]}
    for name, tensor in safetensors.deserialize((source / "model.safetensors").read_bytes()):
        # A bfloat16 is the top half of a float32.
        bits = np.frombuffer(tensor["data"], np.uint16).astype(np.uint32) << 16
        weights = bits.view(np.float32).reshape(tensor["shape"])
        if count := heads.get(name.split(".")[-2]):
            # llama.cpp rotates neighbouring rows, and transformers rows half a head apart.
            halves = weights.reshape(count, 2, -1, weights.shape[1])
            weights = halves.swapaxes(1, 2).reshape(weights.shape)
        weights = weights.astype(np.float16) if weights.ndim > 1 else weights
        writer.add_tensor(names.get_name(name, try_suffixes=[".weight"]), weights)


def convert(source: Path, path: Path) -> None:
    if path.exists():
        return
    print(f"Converting {MODEL} to {path} ...")
    config, draft = json.loads((source / "config.json").read_bytes()), path.with_suffix(".part")
    writer = gguf.GGUFWriter(draft, "llama")
    add_shape(writer, config)
    add_tokenizer(writer, source)
    add_weights(writer, source, config)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    draft.rename(path)


if __name__ == "__main__":
    engines = sys.argv[2:]
    if not engines or set(engines) - {"llamacpp", *RELEASES}:
        sys.exit(__doc__)
    folder = Path(sys.argv[1]).resolve()
    model = Path(snapshot_download(MODEL, allow_patterns=FILES, local_dir=folder / "model"))
    for engine in engines:
        if engine == "llamacpp":
            get_llamacpp(folder / "llama")
            convert(model, folder / "model.gguf")
        else:
            get_python_engine(folder / engine, engine)
