"""Adapters from a local controller to model servers."""

from stoker.config import InstanceConfig
from stoker.control.executors import ModelServer
from stoker.engines.generic import OpenAIEngine
from stoker.engines.llamacpp import LlamaCppEngine
from stoker.engines.ranked import RankedEngine
from stoker.engines.sglang import SGLangEngine
from stoker.engines.vllm import VllmEngine
from stoker.errors import ConfigError

ENGINES: dict[str, type[OpenAIEngine]] = {
    "openai": OpenAIEngine,
    "vllm": VllmEngine,
    "sglang": SGLangEngine,
    "llamacpp": LlamaCppEngine,
    "standin": RankedEngine,
}


def open_engine(config: InstanceConfig) -> ModelServer:
    """Connects on first use. Raises `ConfigError`."""
    if (adapter := ENGINES.get(config.engine or "openai")) is None:
        known = ", ".join(ENGINES)
        raise ConfigError(f"{config.name}: engine {config.engine!r} is not one of {known}")
    return adapter(config)
