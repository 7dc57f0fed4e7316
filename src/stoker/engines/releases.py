"""The engines that Stoker knows, and the versions that they tell."""

import re

VLLM, SGLANG, LLAMACPP = OWNERS = "vllm", "sglang", "llamacpp"
"""What each engine says in `owned_by`, and the name of its adapter."""
VLLM_SALTS_SINCE = (0, 9, 0)
VLLM_SALTS_IDS_SINCE = (0, 10, 0)
"""Earlier releases read a salt only in a chat, and ignore it at `/v1/completions`."""
_VLLM_SALTS_GPT_OSS_SINCE = (0, 10, 2)
"""Earlier releases drop the salt when they render a chat for those models."""
_GPT_OSS = re.compile(r"gpt[-_]?oss", re.IGNORECASE)


def at_least(version: str, release: tuple[int, int, int]) -> bool | None:
    """None for a build from source, which says 0.0.0 or 0.1.dev, and for no version at all."""
    match = re.match(r"(\d+)\.(\d+)\.(\d+)", version)
    numbers = tuple(map(int, match.groups())) if match else ()
    return numbers >= release if any(numbers) else None


def vllm_takes_salt(version: str, weights: str) -> bool | None:
    """`weights` has the names and paths of the models that the server lists."""
    since = _VLLM_SALTS_GPT_OSS_SINCE if _GPT_OSS.search(weights) else VLLM_SALTS_SINCE
    return at_least(version, since)
