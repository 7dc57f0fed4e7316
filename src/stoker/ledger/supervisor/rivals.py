"""Keeps a start alone from overruling a majority that was still committing.

A member that is forced to start alone cannot tell whether the others are lost or only cut off. If
they run, its etcd makes theirs exit as soon as they meet. A member whose log was growing until then
has *outlived* that rescue. It notes so on its disk, never copies that rescuer, and objects to it.
A rescuer stops, and keeps its disk, once a majority has objected.
"""

import contextlib
from collections.abc import Mapping

from stoker.ledger.supervisor import reports
from stoker.ledger.supervisor.admission import Log, SupervisorReport, supersedes
from stoker.ledger.supervisor.etcd_process import MemberSetting
from stoker.system.durable import durable_file


class Rivals:
    def __init__(self, setting: MemberSetting) -> None:
        self._ledger, self._member, folder, self._tls, _ = setting
        self._file = folder.data / "outlived"
        self.was_committing = False
        """Its log was growing until its etcd last exited."""

    def outlived(self, log: Log | None, founding: str) -> bool:
        """Whether `founding` is of a rescue that this log must not give way to."""
        if not (log and supersedes(founding, log.founding)):
            return False
        with contextlib.suppress(FileNotFoundError):
            if self._file.read_bytes() == founding.encode():
                return True
        if self.was_committing:
            with contextlib.suppress(OSError), durable_file(self._file) as file:
                file.write(founding.encode())
        return self.was_committing

    async def oppose(
        self, log: Log | None, gathered: Mapping[str, SupervisorReport | None]
    ) -> bool:
        """Object to the running rescuers that it has outlived. Returns whether there are any."""
        found = False
        for member in self._ledger.members:
            it = gathered[member.name]
            if it and it.log and self.outlived(log, it.log.founding) and it.running:
                await reports.object_to_rescue(member, self._tls, self._member.name)
                found = True
        return found
