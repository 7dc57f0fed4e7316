"""Fetching and storing the files that calls name. Nodes and rehearsals both do it this way."""

import asyncio
from binascii import b2a_base64
from collections import OrderedDict
from collections.abc import Sequence
from itertools import count

import msgspec

from stoker.blobs.interface import Blobs
from stoker.blobs.names import body_of, name_blob
from stoker.errors import NotFound, TooLarge
from stoker.limits import CALL_FILES_BYTES_MAX, CHAT_FILES_BYTES_MAX, MIB
from stoker.protocol import attachments
from stoker.protocol.attachments import Attachment, Manifests
from stoker.protocol.outcomes import KeptFile, NewFile
from stoker.workspace.reading import StoredFiles, stored_path
from stoker.workspace.uploading import pack_part

WRITTEN_BYTES_MAX = 256 * MIB
"""A node keeps this much of the files of recent prompts, since each call of a chat repeats them."""


async def pack_file(
    file: NewFile, shard: int, prefix: str, layer: int, at: float
) -> tuple[KeptFile, dict[str, bytes]]:
    """Return what a result says of it, and the blobs to store first."""
    serials = count()

    def name(blob: bytes, ending: str) -> str:
        return name_blob(shard, f"{prefix}{next(serials):x}{ending}", blob)

    blobs = await pack_part([], stored_path(file.path), 0, file.data, at, name, file.sha256)
    return KeptFile(file.name, body_of([*blobs][-1]), layer), blobs


class Attachments:
    """Its calls raise `BlobMissing` if a file has been freed since its host looked it up."""

    def __init__(self, blobs: Blobs) -> None:
        self._stored = StoredFiles(blobs, cache_bytes=CALL_FILES_BYTES_MAX)
        self._written: OrderedDict[tuple[str, str, str], tuple[int, msgspec.Raw]] = OrderedDict()
        """Each file's size and its JSON in a prompt, by its manifest, type and digest."""
        self._written_bytes = 0

    async def _only_file(self, shard: int, manifest: str) -> tuple[str, int] | None:
        """Its path and its size. None unless the files under a name are just one."""
        page = await self._stored.page(shard, manifest, "", True, "")
        files = [each for each in page.paths if each.kind != "folder"]
        is_one = len(files) == 1 and files[0].kind == "file" and not page.next
        return (files[0].path, files[0].size) if is_one else None

    async def _read(self, shard: int, manifest: str, path: str, size: int) -> bytes:
        return (await self._stored.read(shard, manifest, path, 0, size)).data

    async def for_a_tool(self, shard: int, manifests: Manifests) -> dict[str, bytes]:
        """As many as fit. A tool that only passes a large file on need not read it."""
        given, room = {}, CALL_FILES_BYTES_MAX
        for name, manifest in manifests.items():
            if (file := await self._only_file(shard, manifest)) and file[1] <= room:
                given[name], room = await self._read(shard, manifest, *file), room - file[1]
        return given

    async def fill(
        self, shard: int, manifests: Manifests, messages: Sequence[bytes]
    ) -> list[bytes]:
        """Put files' contents into the messages. Raises `BadRequest`, `NotFound` or `TooLarge`."""
        filled, total = [*messages], 0
        for place, message in enumerate(messages):
            if not attachments.may_have_any(message):
                continue
            written: dict[Attachment, msgspec.Raw] = {}
            for each in attachments.attachments_in(message):
                manifest = manifests.get(each.name, "")
                size, written[each] = await self._write(shard, manifest, each, total)
                total += size
            if written:
                filled[place] = msgspec.json.encode(attachments.replacing(message, written.get))
                await asyncio.sleep(0)
        return filled

    async def _write(
        self, shard: int, manifest: str, attachment: Attachment, before: int
    ) -> tuple[int, msgspec.Raw]:
        key = manifest, attachment.media_type, attachment.sha256
        if (known := self._written.get(key)) is not None:
            _check_total(before + known[0])
            self._written.move_to_end(key)
            return known
        if not manifest or (file := await self._only_file(shard, manifest)) is None:
            raise NotFound(
                f"the chat holds the file {attachment.name[:80]!r} of the session "
                f"{attachment.session[:80]!r}, which this session has dropped, or never kept"
            )
        _check_total(before + file[1])
        data = await self._read(shard, manifest, *file)
        attachments.check_unchanged(attachment.name, attachment.sha256, data)
        known = file[1], _as_json(attachment, data)
        if key not in self._written:
            self._written[key] = known
            self._written_bytes += len(known[1])
        while self._written_bytes > WRITTEN_BYTES_MAX:
            self._written_bytes -= len(self._written.popitem(last=False)[1][1])
        return known


def _check_total(size: int) -> None:
    if size > CHAT_FILES_BYTES_MAX:
        raise TooLarge(f"the files in a chat may have {CHAT_FILES_BYTES_MAX:,} bytes in all")


def _as_json(attachment: Attachment, data: bytes) -> msgspec.Raw:
    if attachment.is_text:
        return msgspec.Raw(msgspec.json.encode(attachment.text_in(data)))
    opening = msgspec.json.encode(f"data:{attachment.media_type};base64,")[:-1]
    return msgspec.Raw(b'%b%b"' % (opening, b2a_base64(data, newline=False)))
