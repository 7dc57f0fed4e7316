"""What the driver needs to know of a peer."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from contextlib import AbstractAsyncContextManager
from pathlib import Path
from typing import Any, ClassVar, NamedTuple

import aiohttp

from stoker.bench.planning.scenario import Scenario
from stoker.errors import ConfigError


class RoutingHints(NamedTuple):
    """What an agent framework could tell a router about a request."""

    session: int
    agent: str
    """Unique among all sessions."""
    role: str
    step: int
    """The number of model calls that the agent has made before."""
    last: bool
    """The agent will make no other."""
    after: str
    """What the agent does with the reply: a tool's name, `model`, or `wait`."""


class Peer(ABC):
    """`tuned` holds its best settings, and `cluster.peer_options` overrides them."""

    tuned: ClassVar[dict[str, Any]] = {}
    has_admission_control: ClassVar[bool] = False
    """It admits a session at its first call, and must give no later one a 429."""

    def __init__(self, scenario: Scenario, speed: float) -> None:
        self.scenario = scenario
        self.speed = speed
        self.options = self.tuned | scenario.cluster.peer_options
        if unknown := self.options.keys() - self.tuned.keys():
            raise ConfigError(
                f"cluster.peer_options: this peer has no {', '.join(sorted(unknown))}; "
                f"it has {', '.join(self.tuned) or 'none'}"
            )

    @abstractmethod
    def routing(self, urls: Sequence[str], folder: Path) -> AbstractAsyncContextManager[str]: ...

    def headers(self, caller: RoutingHints) -> dict[str, str]:
        return {}

    def fields(self, caller: RoutingHints) -> dict[str, Any]:
        return {}

    async def finish(self, http: aiohttp.ClientSession, url: str, agent: str) -> None:  # noqa: B027
        """The agent has ended."""
