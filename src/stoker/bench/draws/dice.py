"""Random choices that depend on nothing but their names."""

from collections.abc import Sequence
from dataclasses import dataclass
from hashlib import sha256
from typing import TypeVar

T = TypeVar("T")

_DIGITS = 3


def short(value: float) -> float:
    """Few digits keep a file readable, and hide the last bits in which platforms differ."""
    return float(f"{value:.{_DIGITS}g}")


@dataclass(frozen=True, slots=True)
class Dice:
    """Each throw is a hash of its path, so no throw moves another and no library can change one."""

    path: str

    def __truediv__(self, name: object) -> "Dice":
        return Dice(f"{self.path}/{name}")

    def unit(self, name: str) -> float:
        """At least 0 and below 1."""
        return int.from_bytes(sha256(f"{self.path}/{name}".encode()).digest()[:6]) / (1 << 48)

    def chance(self, name: str, share: float) -> bool:
        return self.unit(f"{name}?") < share

    def pick(self, name: str, choices: Sequence[T]) -> T:
        return choices[int(self.unit(name) * len(choices))]

    def uniform(self, name: str, low: float, high: float) -> float:
        return short(low + (high - low) * self.unit(name))

    def log_uniform(self, name: str, low: float, high: float) -> float:
        return short(low * (high / low) ** self.unit(name))

    def count(self, name: str, low: int, high: int) -> int:
        """Log-uniform, and whole."""
        return round(self.log_uniform(name, low, high))
