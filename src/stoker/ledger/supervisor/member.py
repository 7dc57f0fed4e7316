"""How one member's etcd is started: its command line, environment and ports."""

import contextlib
import logging
import os
import platform
import shutil
import socket
from collections.abc import Mapping
from pathlib import Path

from stoker.config import LedgerConfig, LedgerMember, TlsConfig, split_address
from stoker.ledger.binary import Version, find_etcd
from stoker.net.ports import check_free

log = logging.getLogger(__name__)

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


def hard_quota_bytes(ledger: LedgerConfig, data: Path) -> int:
    """etcd refuses even our deletes at its quota. So it gets more than hosts are told of, and more
    than its file holds as it starts."""
    return max(ledger.quota_bytes, file_bytes(data)) * 5 // 4


def file_bytes(data: Path) -> int:
    file = data / "member/snap/db"
    return file.stat().st_size if file.exists() else 0


def url(address: str, tls: TlsConfig | None) -> str:
    return f"{'https' if tls else 'http'}://{address}"


def etcd_command(
    version: Version,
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
        f"--quota-backend-bytes={hard_quota_bytes(ledger, data)}",
        f"--log-level={'info' if log.isEnabledFor(logging.DEBUG) else 'error'}",
        *_TUNING,
    ]
    command += _renamed_tuning(version, _compaction_batch(shards))
    command += _shrinking(version, ledger.quota_bytes, data)
    for side in ("", "peer-") if tls else ():
        assert tls is not None
        command += [f"--{side}cert-file={tls.cert}", f"--{side}key-file={tls.key}"]
        command += [f"--{side}trusted-ca-file={tls.ca}", f"--{side}client-cert-auth=true"]
    if tls:
        # The authority alone vouches for a peer, whose connections may leave from any address.
        command.append(f"{_prefix(version)}peer-skip-client-san-verification=true")
    return command


def _prefix(version: Version) -> str:
    """Of the flags that were experimental before 3.6."""
    return "--experimental-" if version.series < (3, 6) else "--"


def _shrinking(version: Version, quota_bytes: int, data: Path) -> list[str]:
    """An etcd that may not defragment as it runs does so as it starts, when no copy can arrive. It
    panics without room for the second file. 3.4 has no such flag, and reuses its free pages."""
    size = file_bytes(data)
    if version.defragments_safely or version.series < (3, 5) or size <= quota_bytes:
        return []
    megabytes = max(1, quota_bytes // 8 >> 20)
    flag = f"{_prefix(version)}bootstrap-defrag-threshold-megabytes={megabytes}"
    return [flag] if shutil.disk_usage(data).free > 2 * size else []


def _compaction_batch(shards: int) -> int:
    """Keys a batch. Commits queue behind large batches, and small ones must keep up with the keys
    that hosts write. Those grow in number, and shrink in size, with the ledger's shards."""
    return max(100, min(8 * shards, 250))


def _renamed_tuning(version: Version, batch: int) -> list[str]:
    """Flags whose names depend on the version."""
    prefix, flags = _prefix(version), []
    if (3, 5, 16) <= version < (3, 5, 19):
        # These count their pause of 10 ms from a batch's start, so a slow machine never pauses and
        # applies almost nothing. Most of a batch's time is its sync. See journal/ten-cells.md.
        batch *= 4
        flags.append(f"{prefix}compaction-sleep-interval=40ms")
    flags.append(f"{prefix}compaction-batch-limit={batch}")
    if version.series == (3, 4):
        # The default since. The other list is scanned for every large value, and stalls a big file.
        flags.append("--experimental-backend-bbolt-freelist-type=map")
    return flags


def etcd_environment() -> dict[str, str]:
    """etcd would take any `ETCD_*` variable as a flag, and reach its peers through a web proxy."""
    env = _GO | {key: value for key, value in os.environ.items() if not key.startswith("ETCD_")}
    env["NO_PROXY"] = env["no_proxy"] = "*"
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
        check_free(member.name, address)


def _bindable(address: str) -> str:
    """etcd listens only on IP addresses."""
    host, port = split_address(address)
    ip = str(socket.getaddrinfo(host, port)[0][4][0])
    return f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}"
