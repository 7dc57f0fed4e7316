"""A blob's name: `SHARD/LABEL-SIZE-HASH`. It is all that a reader needs to check the bytes."""

import re
from typing import NamedTuple

import xxhash

BLOB_BYTES_MAX = 128 << 20
LAYER_KIND, LINK_KIND = "d", "k"

_NAME = re.compile(r"(0|[1-9][0-9]{0,5})/([\w.-]{1,160})-(0|[1-9][0-9]{0,9})-([0-9a-f]{32})", re.A)
_PREFIX = re.compile(r"(0|[1-9][0-9]{0,5})/[\w.-]*", re.A)


class BlobName(NamedTuple):
    shard: int
    label: str
    size: int
    digest: str


def name_blob(shard: int, label: str, data: bytes) -> str:
    """The writer chooses `label`, from letters, digits and `_.-`, and never uses one twice."""
    name = f"{shard}/{label}-{len(data)}-{xxhash.xxh3_128_hexdigest(data)}"
    parse_name(name)
    return name


def parse_name(name: str) -> BlobName:
    """Raises `ValueError`."""
    found = _NAME.fullmatch(name)
    if not found or int(found[3]) > BLOB_BYTES_MAX:
        raise ValueError(f"{name!r} is not the name of a blob of at most {BLOB_BYTES_MAX} bytes")
    return BlobName(int(found[1]), found[2], int(found[3]), found[4])


def shard_of_prefix(prefix: str) -> int:
    """A prefix is `SHARD/` and the start of a label. Raises `ValueError`."""
    if not (found := _PREFIX.fullmatch(prefix)):
        raise ValueError(f"{prefix!r} is not the start of a blob's name")
    return int(found[1])


def is_whole(name: str, data: bytes) -> bool:
    return name.endswith(f"-{len(data)}-{xxhash.xxh3_128_hexdigest(data)}")


def body_of(name: str) -> str:
    """The name that a layer's blob was first written under, less its shard. All the names with one
    body share a file on each member. It is empty for a blob that cannot be linked."""
    rest = name.partition("/")[2]
    if rest.startswith(LINK_KIND):
        rest = rest.split(".", 3)[-1]
    return rest if rest.startswith(LAYER_KIND) else ""


def is_link(name: str) -> bool:
    return name.partition("/")[2].startswith(LINK_KIND)


def name_link(shard: int, uid: str, epoch: int, serial: int, body: str) -> str:
    """A session's own name for a body: `SHARD/kSESSION.EPOCH.SERIAL.BODY`. It uses none twice."""
    name = f"{shard}/{LINK_KIND}{session_mark(uid)}.{epoch}.{serial:x}.{body}"
    if body_of(name) != body:
        raise ValueError(f"{body!r} is not a layer's blob")
    parse_name(name)
    return name


class LayerName(NamedTuple):
    """The label of a blob of a durable directory: `dSESSION.EPOCH.NUMBER.PART`."""

    session: str
    """As `session_mark` gives it."""
    epoch: int
    """The epoch of the owner that sent the call."""
    number: int
    """The number of its layer, which is random."""


def session_mark(uid: str) -> str:
    return xxhash.xxh32_hexdigest(uid.encode())


def step_mark(key: str) -> str:
    return xxhash.xxh32_hexdigest(key.encode())


def leaving_key(uid: str, fence: int) -> str:
    """It stands for a call's key in the saves that objects make as they leave this binding."""
    return f"{uid}/{fence}"


def layer_prefix(uid: str, epoch: int, number: int, step: str = "") -> str:
    """`step` is the key of the call whose result is to name the layer."""
    part = f"{step_mark(step)}_" if step else ""
    return f"{LAYER_KIND}{session_mark(uid)}.{epoch}.{number:x}.{part}"


def step_of(name: str) -> str:
    """The `step_mark` that begins a layer's PART. Release 0.5.0 wrote none."""
    return name.rpartition(".")[2].rpartition("_")[0]


def file_mark(sha256: str) -> str:
    """It ends the label of the manifest of an upload or a tool's file. So whoever knows only what a
    name holds can tell whether that is the file with this digest."""
    return f"s{sha256[:24]}"


def is_of_file(manifest: str, sha256: str) -> bool:
    return manifest.rsplit("-", 2)[0].endswith(file_mark(sha256))


def parse_layer(name: str) -> LayerName:
    """With or without its shard. A link is of the same layer as its body."""
    session, epoch, number, _ = name.rpartition("/")[2].split(".")[-4:]
    return LayerName(session.removeprefix(LAYER_KIND), int(epoch), int(number, 16))
