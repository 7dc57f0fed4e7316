"""The routes for the files that sessions keep. Importing this adds them to `ROUTES`."""

import secrets
from typing import Annotated
from urllib.parse import quote

from aiohttp import web
from msgspec import Meta, Struct
from msgspec.structs import replace

from stoker.api import queries
from stoker.api.checks import check_session_id, decode_body
from stoker.api.exchange import ROOM, read_body, write
from stoker.api.routes import (
    ROUTES,
    SESSIONS,
    _ask_once,
    _pinned,
    _request_id,
    _route,
    _session,
    _survey,
)
from stoker.errors import StokerError, TooLarge
from stoker.protocol import requests
from stoker.protocol.files import (
    BYTES_TYPE,
    READ_PART_BYTES,
    SIZE_HEADER,
    FilePart,
    KeptNames,
    PathPage,
)

__all__ = ["ROUTES"]

SOURCE_BYTES_MAX = 4096

Path = Annotated[str, Meta(description="From the top folder.", max_length=4096)]
Offset = Annotated[int, Meta(ge=0, le=2**53, description="In bytes, from the file's start.")]


class Listing(queries.OfSession):
    path: Path = ""
    deep: Annotated[bool, Meta(description="Also list what its folders hold.")] = False
    after: Annotated[str, Meta(description="The `next` of the page before.")] = ""


class OfFile(queries.OfSession, kw_only=True):
    path: Path
    offset: Offset = 0


class Reading(OfFile):
    length: Annotated[int, Meta(ge=0, le=2**53, description="The most bytes to send.")] = 2**53
    version: Annotated[str, Meta(description="The `ETag` that it must have, unquoted.")] = ""


class Source(Struct, forbid_unknown_fields=True):
    """A checkpoint. With no `session`, it is one of this session's."""

    name: str
    session: str = ""
    sha256: str = ""


def _named(request: web.Request, query: queries.OfSession) -> tuple[str, str | None, str]:
    return *_session(request, query), request.match_info["name"]


async def _change(
    request: web.Request, change: requests.FilesChange, query: queries.OfSession
) -> web.StreamResponse:
    change.request_id = _request_id(request) or secrets.token_hex(16)
    return await _ask_once(request, _pinned(request, change, query))


@_route("GET /v1/sessions/{id}/files", queries.OfSession, KeptNames)
async def list_kept_names(request: web.Request, query: queries.OfSession) -> web.StreamResponse:
    """List the session's checkpoints, uploads and live workspaces. No request for files wakes the
    session, and all work after it has parked or ended."""
    return await _survey(
        request, _pinned(request, requests.ListKept(*_session(request, query)), query)
    )


@_route("GET /v1/sessions/{id}/files/{name}", Listing, PathPage)
async def list_files(request: web.Request, query: Listing) -> web.StreamResponse:
    """List a folder of the files under a name, until a page has no `next`."""
    question = requests.ListFiles(*_named(request, query), query.path, query.deep, query.after)
    return await _survey(request, _pinned(request, question, query))


@_route("GET /v1/sessions/{id}/files/{name}/content", Reading, bytes)
async def download_file(request: web.Request, query: Reading) -> web.StreamResponse:
    """Read one file. `Stoker-File-Size` has its whole size. If it changes or cannot be read while
    it is sent, the reply ends short of its `Content-Length`."""
    read = requests.ReadFile(*_named(request, query), query.path, version=query.version)
    read, end = _pinned(request, read, query), query.offset + query.length
    read.reply_bytes_max = min(query.length, READ_PART_BYTES)

    async def part_at(offset: int) -> FilePart:
        await request[ROOM].reserve(length := min(end - offset, READ_PART_BYTES))
        part = await request.app[SESSIONS].ask(replace(read, offset=offset, length=length))
        assert isinstance(part, FilePart)
        request[ROOM].hold(len(part.data))
        return part

    part = await part_at(offset := query.offset)
    read.version, end = part.version, max(min(end, part.size), offset)
    response = web.StreamResponse(headers=_headers_of(query.path, part))
    response.content_length = end - offset
    await response.prepare(request)
    while True:
        await write(request, response, part.data)
        if (offset := offset + len(part.data)) >= end:
            return response
        try:
            part = await part_at(offset)
        except StokerError as error:
            if request.transport is not None:
                request.transport.abort()
            raise ConnectionResetError(str(error)) from None


def _headers_of(path: str, part: FilePart) -> dict[str, str]:
    """A browser must never run what a workspace has written."""
    name = quote(path.rstrip("/").rpartition("/")[2], safe="")
    return {
        "Content-Type": BYTES_TYPE,
        "Content-Disposition": f"attachment; filename*=UTF-8''{name}",
        "X-Content-Type-Options": "nosniff",
        "ETag": f'"{part.version}"',
        SIZE_HEADER: str(part.size),
    }


@_route("PUT /v1/sessions/{id}/files/{name}/content", OfFile, KeptNames, body=bytes)
async def upload_file(request: web.Request, query: OfFile) -> web.StreamResponse:
    """Keep the body as the only file under a name. It is durable once this answers. Send a file of
    over 8 MiB in parts of that size, each with its `offset`."""
    data = await read_body(request, BYTES_TYPE)
    upload = requests.WriteFile(*_named(request, query), query.path, query.offset, data)
    return await _change(request, upload, query)


@_route("PUT /v1/sessions/{id}/files/{name}", queries.OfSession, KeptNames, body=Source)
async def keep_files(request: web.Request, query: queries.OfSession) -> web.StreamResponse:
    """Keep the files of any checkpoint of the session's tenant under a name. Nothing is copied."""
    if len(body := await read_body(request)) > SOURCE_BYTES_MAX:
        raise TooLarge(f"this request's body may have {SOURCE_BYTES_MAX} bytes")
    source = decode_body(body, Source)
    owner = source.session and check_session_id(source.session)
    keep = requests.KeepFiles(*_named(request, query), owner, source.name, sha256=source.sha256)
    return await _change(request, keep, query)


@_route("DELETE /v1/sessions/{id}/files/{name}", queries.OfSession, KeptNames)
async def drop_files(request: web.Request, query: queries.OfSession) -> web.StreamResponse:
    """Give up a name. Forks keep their files, and a name that is absent is no error."""
    return await _change(request, requests.DropFiles(*_named(request, query)), query)
