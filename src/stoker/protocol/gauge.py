"""How near a host is to the end of its memory and of its one core."""

from msgspec import Struct


class Gauge(Struct, array_like=True, frozen=True):
    memory_limit: int = 0
    """What it and its workers may use, in bytes. 0 if nothing limits that."""
    memory_used: int = 0
    working_bytes: int = 0
    """The part of that for sessions which cannot be put out. Its heirs would need as much."""
    resting_bytes: int = 0
    """The part for those which can."""
    copied_bytes: int = 0
    """The part for its copies of other hosts' sessions."""
    load: float = 0.0
    """The share of the time in which its event loop has had work."""
    inherits_bytes: int = 0
    inherits_load: float = 0.0
    """Both are its part of the largest other host, should that be lost."""
    turns_in_line: int = 0
    """Those that wait until it has room for them."""
    excess: float = 0.0
    """The same, for each turn that runs."""

    def share_of_memory(self, size: float) -> float:
        return size / self.memory_limit if self.memory_limit else 0.0

    @property
    def memory(self) -> float:
        """The share of its memory that it would use if it had inherited, and kept no copies."""
        return self.share_of_memory(self.memory_used - self.copied_bytes + self.inherits_bytes)

    @property
    def room(self) -> float:
        """From 0 to 1: what it has left now of the scarcer of the two, without what it can drop."""
        memory = self.share_of_memory(self.memory_used - self.resting_bytes - self.copied_bytes)
        return max(1 - max(memory, self.load), 0.0)
