"""One member's folder, and the command line of its etcd."""

import contextlib
import errno
import logging
import os
import platform
import shutil
import socket
import tempfile
import time
from collections.abc import Mapping
from pathlib import Path

from stoker.config import LedgerConfig, LedgerMember, TlsConfig, split_address
from stoker.errors import ConfigError
from stoker.ledger.binary import etcd_version, find_etcd
from stoker.ledger.supervisor.admission import Start

log = logging.getLogger(__name__)

OVERRIDE_S = 600

_TUNING = (
    "--heartbeat-interval=50",
    "--election-timeout=500",
    "--pre-vote=true",
    # Entries stay in memory until the next snapshot, and ours are whole batches.
    "--snapshot-count=1000",
    # No write is applied while the file is being synced, so keep each sync small.
    "--backend-batch-interval=25ms",
    # Its check refuses a learner for 5 s after any member connects, and while any is down.
    "--strict-reconfig-check=false",
    # The JSON gateway would let any web page write to a ledger on loopback.
    "--enable-grpc-gateway=false",
    "--logger=zap",
)
_GO = {
    # Its work is serial, and more threads mostly wake each other. With fewer, the garbage collector
    # holds commits up.
    "GOMAXPROCS": "4",
    # Each collection walks the index of every key.
    "GOGC": "200",
    # Go before 1.16 holds on to what it has freed.
    "GODEBUG": "madvdontneed=1",
}


def hard_quota_bytes(ledger: LedgerConfig) -> int:
    """etcd refuses even our deletes at its quota, so it gets more than hosts are told of."""
    return ledger.quota_bytes * 5 // 4


def url(address: str, tls: TlsConfig | None) -> str:
    return f"{'https' if tls else 'http'}://{address}"


class Folder:
    """Holds etcd's data, and marks that must outlive the supervisor."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.data = path / "etcd"
        self.learner_mark = path / "learner"
        """There from before the member gives up its seat until it is promoted."""
        self._override = path / "force-start"

    def prepare(self) -> None:
        try:
            self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            tempfile.TemporaryFile(dir=self.path).close()
        except OSError as error:
            if error.errno != errno.ENOSPC:  # The supervisor waits for room.
                raise ConfigError(f"cannot keep data in {self.path}: {error.strerror}") from None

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
        self.learner_mark.touch()
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def discard_data(self) -> None:
        """Renames first, so that a crash cannot leave half a disk."""
        discarded = self.path / "discarded"
        shutil.rmtree(discarded, ignore_errors=True)
        if self.data.exists():
            shutil.rmtree(self.data.rename(discarded))


def etcd_command(
    ledger: LedgerConfig,
    member: LedgerMember,
    data: Path,
    tls: TlsConfig | None,
    shards: int,
    joining: Mapping[str, str] | None = None,
) -> list[str]:
    """`joining` gives the peer URLs, by name, of a cluster that exists. A disk overrules it."""
    peers = joining or {each.name: url(each.peer, tls) for each in ledger.members}
    command = [
        find_etcd(),
        f"--name={member.name}",
        f"--data-dir={data}",
        f"--listen-client-urls={url(_bindable(member.client), tls)}",
        f"--advertise-client-urls={url(member.client, tls)}",
        f"--listen-peer-urls={url(_bindable(member.peer), tls)}",
        f"--initial-advertise-peer-urls={url(member.peer, tls)}",
        f"--initial-cluster={','.join(f'{name}={peer}' for name, peer in peers.items())}",
        f"--initial-cluster-state={'existing' if joining else 'new'}",
        f"--quota-backend-bytes={hard_quota_bytes(ledger)}",
        f"--log-level={'info' if log.isEnabledFor(logging.DEBUG) else 'error'}",
        *_TUNING,
    ]
    command += _renamed_tuning(etcd_version(command[0]), _compaction_batch(shards))
    for side in ("", "peer-") if tls else ():
        assert tls is not None
        command += [f"--{side}cert-file={tls.cert}", f"--{side}key-file={tls.key}"]
        command += [f"--{side}trusted-ca-file={tls.ca}", f"--{side}client-cert-auth=true"]
    return command


def _compaction_batch(shards: int) -> int:
    """Keys a batch. Commits queue behind large batches, and small ones must keep up with the keys
    that hosts write. Those grow in number, and shrink in size, with the ledger's shards."""
    return max(100, min(8 * shards, 250))


def _renamed_tuning(version: tuple[int, int], batch: int) -> list[str]:
    """Flags whose names depend on the version."""
    flags = [f"--{'experimental-' if version < (3, 6) else ''}compaction-batch-limit={batch}"]
    if version == (3, 4):
        # The default since. The other list is scanned for every large value, and stalls a big file.
        flags.append("--experimental-backend-bbolt-freelist-type=map")
    return flags


def etcd_environment() -> dict[str, str]:
    """etcd would take any `ETCD_*` variable as a flag."""
    env = _GO | {key: value for key, value in os.environ.items() if not key.startswith("ETCD_")}
    if platform.machine() in ("aarch64", "arm64"):
        env["ETCD_UNSUPPORTED_ARCH"] = "arm64"  # Only 3.4 asks for it.
    return env


def coarsen_timers() -> None:
    """Let this process's timers, and so etcd's, be a millisecond late (on Linux).

    Go's monitor thread polls every 20 microseconds while anything runs, which is costly in a VM.
    """
    with contextlib.suppress(OSError):
        Path("/proc/self/timerslack_ns").write_text("1000000")


def check_ports(member: LedgerMember) -> None:
    """Raise unless etcd could listen. This also shows that no earlier etcd still votes here."""
    for address in (member.client, member.peer):
        try:
            family, _, _, _, where = socket.getaddrinfo(*split_address(address))[0]
            socket.create_server(where, family=family).close()
        except OSError as error:
            raise ConfigError(
                f"{member.name} cannot listen on {address}: {error.strerror}"
            ) from None


def _bindable(address: str) -> str:
    """etcd listens only on IP addresses."""
    host, port = split_address(address)
    ip = str(socket.getaddrinfo(host, port)[0][4][0])
    return f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}"
