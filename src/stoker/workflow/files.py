"""One file by reference."""

from dataclasses import dataclass

from stoker.workflow.checkpoints import Checkpoint


@dataclass(frozen=True, slots=True)
class File:
    """A file that a session keeps. The value holds none of its bytes."""

    session: str
    name: str
    """The name under which that session keeps it, as a checkpoint that holds only this file."""
    path: str
    """Its path in that checkpoint."""
    size: int
    media_type: str

    @property
    def checkpoint(self) -> Checkpoint:
        """To fork this gives a workspace that holds the file, and to drop it frees the file."""
        return Checkpoint(self.session, self.name)
