"""The engines that Stoker knows, and the versions that they tell."""

import re

VLLM, SGLANG, LLAMACPP = OWNERS = "vllm", "sglang", "llamacpp"
"""What each engine says in `owned_by`, and the name of its adapter."""
VLLM_SALTS_SINCE = (0, 9, 0)


def at_least(version: str, release: tuple[int, int, int]) -> bool | None:
    """None for a build from source, which says 0.0.0 or 0.1.dev, and for no version at all."""
    match = re.match(r"(\d+)\.(\d+)\.(\d+)", version)
    numbers = tuple(map(int, match.groups())) if match else ()
    return numbers >= release if any(numbers) else None
