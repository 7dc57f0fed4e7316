"""One member's folder: etcd's data, and marks that must outlive the supervisor."""

import errno
import mmap
import re
import shutil
import tempfile
import time
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from stoker.errors import ConfigError
from stoker.ledger.binary import Version
from stoker.ledger.durable import durable_file
from stoker.ledger.supervisor.admission import Log, Start
from stoker.ledger.supervisor.wal import read_log
from stoker.protocol import stored

OVERRIDE_S = 600
_PEER_URL = re.compile(rb'"peerURLs":\["(https?://[\w.:\[\]-]+)"')


class Stamp(Struct, frozen=True):
    """What etcd's own files do not say of a disk."""

    etcd: Version | None = None
    """The last to serve from it."""
    founding: str = ""
    """See `Log.founding`."""
    peer_url: str = ""
    """Where the other members knew it."""


class Folder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.data = path / "etcd"
        self.learner_mark = path / "learner"
        """There from before the member gives up its seat until it is promoted."""
        self._override = path / "force-start"
        self._stamp = self.data / "stamp"  # Inside, so that it goes wherever the data goes.

    def prepare(self) -> None:
        try:
            self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            tempfile.TemporaryFile(dir=self.path).close()
        except OSError as error:
            if error.errno != errno.ENOSPC:  # The supervisor waits for room.
                raise ConfigError(f"cannot keep data in {self.path}: {error.strerror}") from None

    def read_log(self) -> Log | None:
        """Of a stopped member."""
        log = read_log(self.data)
        return log and replace(log, founding=self.read_stamp().founding)

    def read_stamp(self) -> Stamp:
        """A blank one if the disk has none that can be read."""
        try:
            return stored.decode(self._stamp.read_bytes(), Stamp)
        except (OSError, IndexError, ConfigError, msgspec.DecodeError):
            return Stamp()

    def moved_from_elsewhere(self, peer_url: str) -> bool:
        """Whether the disk last served at another address. Its etcd would then call the members
        that the disk names, and take the original's place among them."""
        if stamped := self.read_stamp().peer_url:
            return stamped != peer_url
        listed = self.listed_peers()  # Release 0.3.0 stamped no address.
        return bool(listed) and peer_url not in listed

    def listed_peers(self) -> set[str]:
        """The members' URLs, which etcd's own file holds as JSON. It may have former ones too."""
        try:
            with (
                (self.data / "member/snap/db").open("rb") as file,
                mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as db,
            ):
                return {url.decode() for url in _PEER_URL.findall(db)}
        except (OSError, ValueError):  # There is no file, or an empty one.
            return set()

    def amend_stamp(self, **facts: object) -> Stamp:
        before = self.read_stamp()
        if (stamp := replace(before, **facts)) != before:
            with durable_file(self._stamp) as file:
                file.write(stored.encode(stamp))
        return stamp

    def leave_override(self, start: Start) -> None:
        draft = self._override.with_suffix(".draft")
        draft.write_text(start.name)
        draft.replace(self._override)

    def take_override(self) -> Start | None:
        """An operator's word counts once, and not for a later outage than the one they saw."""
        if not self._override.exists():
            return None
        start, age_s = (
            Start[self._override.read_text()],
            time.time() - self._override.stat().st_mtime,
        )
        self._override.unlink()
        return start if age_s < OVERRIDE_S else None

    def mark_learner(self) -> None:
        with durable_file(self.learner_mark):
            pass

    def discard_data(self) -> None:
        """Renames first, so that a crash cannot leave half a disk."""
        discarded = self.path / "discarded"
        shutil.rmtree(discarded, ignore_errors=True)
        if self.data.exists():
            shutil.rmtree(self.data.rename(discarded))
