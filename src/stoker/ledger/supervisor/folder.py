"""One member's folder: etcd's data, its blobs, and marks that must outlive the supervisor."""

import contextlib
import errno
import mmap
import os
import re
import secrets
import shutil
import tempfile
import time
from pathlib import Path

import msgspec
import xxhash
from msgspec import Struct
from msgspec.structs import replace

from stoker.errors import ConfigError
from stoker.ledger.binary import Version
from stoker.ledger.supervisor.admission import RESCUE, Log, StartMode
from stoker.ledger.supervisor.wal import digest, read_log, segments
from stoker.protocol import stored
from stoker.system.durable import durable_file
from stoker.system.shortages import is_shortage

OVERRIDE_S = 600
_PEER_URL = re.compile(rb'"peerURLs":\["(https?://[\w.:\[\]-]+)"')


class DiskStamp(Struct, frozen=True):
    """What etcd's own files do not say of a disk."""

    etcd: Version | None = None
    """The last to serve from it."""
    founding: str = ""
    """See `Log.founding`."""
    peer_url: str = ""
    """Where the other members knew it."""
    members: int = 0
    """How many its ledger has."""
    alone: bool = False
    """See `Log.alone`."""
    checksum: int = 0
    """The checksum of the other fields. Earlier releases wrote none."""

    def sealed(self) -> "DiskStamp":
        rest = stored.encode(replace(self, checksum=0))
        return replace(self, checksum=xxhash.xxh3_64_intdigest(rest))


class MemberFolder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.data = path / "etcd"
        self.blobs = path / "blobs"
        self.frames = path / "frames"
        self.learner_mark = path / "learner"
        """There from before the member gives up its seat until it is promoted."""
        self.forced_mark = self.data / "forced"
        """There from a forced start beside other members until the ledger has a note of it."""
        self._override = path / "force-start"
        self._stamp = self.data / "stamp"  # Inside, so that it goes wherever the data goes.

    def prepare(self) -> None:
        try:
            self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            tempfile.TemporaryFile(dir=self.path).close()
        except OSError as error:
            if error.errno != errno.ENOSPC:  # The supervisor waits for room.
                raise ConfigError(f"cannot keep data in {self.path}: {error.strerror}") from None

    def has_frames(self) -> bool:
        """Whether hosts have written frames in the last minutes, or some are still needed."""
        return any(self.frames.glob("*.frames"))

    def read_log(self) -> Log | None:
        """Read the log of a stopped member."""
        log, stamp = read_log(self.data), self.read_stamp()
        if not (log and log.readable):
            return log
        return replace(log, founding=stamp.founding, alone=stamp.alone)

    def digest_log(self) -> str:
        """Hash a stopped member's last segment. Empty if there is none."""
        with contextlib.suppress(FileNotFoundError):
            for last in segments(self.data)[-1:]:
                return digest(last, last.read_bytes())
        return ""

    def fingerprint(self) -> list[tuple[int, ...] | None]:
        """Changes if anything that was read from a stopped member's disk may have."""
        paths = [self._stamp, self.data / "member/snap/db", *segments(self.data)]
        return [(self.path.is_dir(),), *map(_version, paths)]

    def read_stamp(self) -> DiskStamp:
        """A blank one if the disk has none that can be read."""
        try:
            stamp = stored.decode(self._stamp.read_bytes(), DiskStamp)
        except (OSError, IndexError, ValueError, ConfigError, msgspec.DecodeError) as error:
            if is_shortage(error):
                raise
            return DiskStamp()
        return stamp if not stamp.checksum or stamp == stamp.sealed() else DiskStamp()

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
        except (OSError, ValueError) as error:  # There is no file, or an empty one.
            if is_shortage(error):
                raise
            return set()

    def amend_stamp(self, **facts: object) -> DiskStamp:
        before = self.read_stamp()
        if (stamp := replace(before, **facts).sealed()) != before:
            with durable_file(self._stamp) as file:
                file.write(stored.encode(stamp))
        return stamp

    def mark_rescue(self, members: int) -> None:
        """Before etcd makes the disk its ledger's only voter."""
        founding = self.read_stamp().founding + RESCUE + secrets.token_hex(8)
        self.amend_stamp(founding=founding, alone=True, members=members)

    def mark_forced(self) -> None:
        with durable_file(self.forced_mark):
            pass

    def leave_override(self, start: StartMode) -> None:
        draft = self._override.with_suffix(".draft")
        draft.write_text(start.name)
        draft.replace(self._override)

    def override(self) -> StartMode | None:
        """An operator's word, while it is fresh."""
        try:
            word, given = self._override.read_bytes(), self._override.stat().st_mtime
        except FileNotFoundError:
            return None
        starts = {start.name.encode(): start for start in (StartMode.RESUME, StartMode.ALONE)}
        return starts.get(word) if abs(time.time() - given) < OVERRIDE_S else None

    def drop_override(self) -> None:
        """It counts once, and not for a later outage than the one that the operator saw."""
        self._override.unlink(missing_ok=True)

    def mark_learner(self, given_up: Log | None) -> None:
        with durable_file(self.learner_mark) as file:
            file.write(b"%d" % (given_up.member_id if given_up else 0))

    def is_learner(self, log: Log | None) -> bool:
        """The mark outlasts the promotion if the supervisor is killed just then."""
        with contextlib.suppress(FileNotFoundError):
            given_up = self.learner_mark.read_bytes()
            return not (log and log.promoted and given_up not in (b"", b"%d" % log.member_id))
        return False

    def clear_leftovers(self) -> None:
        """Delete the copies that a stopped member was receiving, and a half-deleted disk."""
        shutil.rmtree(self.path / "discarded", ignore_errors=True)
        for partial in self.data.glob("member/snap/tmp*"):
            partial.unlink(missing_ok=True)

    def discard_data(self) -> None:
        """Renames first, so that a crash cannot leave half a disk."""
        self.clear_leftovers()
        if self.data.exists():
            shutil.rmtree(self.data.rename(self.path / "discarded"))


class OpenLog:
    """Notices when the log is swapped for another under the etcd that writes it."""

    def __init__(self, data: Path) -> None:
        self._data = data
        self._held: tuple[Path, int] | None = None
        self._directory: os.stat_result | None = None
        self._swapped = False
        self.in_place()

    def in_place(self) -> bool:
        """Call it about once a second, to follow the log from one segment to the next."""
        try:
            paths = segments(self._data)
            self._swapped = self._swapped or not self._continues(paths)
            for last in paths[-1:]:
                held = last, os.open(last, os.O_RDONLY)
                self.close()
                self._held, self._directory = held, last.parent.stat()
        except FileNotFoundError:
            self._swapped = True
        return not self._swapped

    def _continues(self, paths: list[Path]) -> bool:
        if not (self._held and self._directory):
            return True
        path, descriptor = self._held
        if paths and path < paths[0]:  # etcd has purged it while this process was paused.
            return os.path.samestat(path.parent.stat(), self._directory)
        return os.path.samestat(path.stat(), os.fstat(descriptor))

    def close(self) -> None:
        if self._held:
            os.close(self._held[1])
            self._held = None


def _version(path: Path) -> tuple[int, ...] | None:
    try:
        state = path.stat()
    except OSError:
        return None
    return state.st_dev, state.st_ino, state.st_size, state.st_mtime_ns, state.st_ctime_ns
