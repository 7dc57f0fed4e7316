"""All that a host knows of its app."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Protocol

from msgspec import Struct


class Outline(Protocol):
    """The part of a `Program` that runs none of its code."""

    name: str
    version: str

    @property
    def code(self) -> str: ...
    def agent_names(self) -> list[str]: ...
    def is_heavy(self, agent: str) -> bool: ...
    def versions(self) -> Mapping[str, Outline]: ...


class AppOutline(Struct):
    """An `Outline` that can be sent from the process that has imported the app."""

    name: str
    version: str
    code: str
    heavy: dict[str, bool]
    """For each agent."""
    older: list[AppOutline] = []

    @classmethod
    def of(cls, app: Outline) -> AppOutline:
        newest, *older = (
            cls(
                it.name,
                it.version,
                app.code,
                {name: it.is_heavy(name) for name in it.agent_names()},
            )
            for it in app.versions().values()
        )
        newest.older = older
        return newest

    def agent_names(self) -> list[str]:
        return list(self.heavy)

    def is_heavy(self, agent: str) -> bool:
        return self.heavy.get(agent, False)

    def versions(self) -> Mapping[str, Outline]:
        return {each.version: each for each in (self, *self.older)}
