"""Requests about files, as HTTP has them."""

from collections.abc import Mapping
from typing import Any
from urllib.parse import quote

import msgspec

from stoker.protocol import requests
from stoker.protocol.files import SIZE_HEADER, FilePart, KeptNames, PathPage

Call = tuple[str, str, type[KeptNames | PathPage | FilePart], dict[str, Any], bytes | None]
"""The method, the path below the session's, the reply's type, the query and the body."""


def call_for_files(request: requests.OfFiles) -> Call:
    if isinstance(request, requests.ListKept):
        return "GET", "files", KeptNames, {}, None
    named = f"files/{quote(request.name, safe='')}"
    match request:
        case requests.ListFiles(path=path, deep=deep, after=after):
            return "GET", named, PathPage, {"path": path, "deep": int(deep), "after": after}, None
        case requests.ReadFile(path=path, offset=offset, length=length, version=version):
            query = {"path": path, "offset": offset, "length": length, "version": version}
            return "GET", f"{named}/content", FilePart, query, None
        case requests.WriteFile(path=path, offset=offset, data=data):
            return "PUT", f"{named}/content", KeptNames, {"path": path, "offset": offset}, data
        case requests.KeepFiles(source=session, source_name=name, sha256=sha256):
            body = msgspec.json.encode({"session": session, "name": name, "sha256": sha256})
            return "PUT", named, KeptNames, {}, body
    assert isinstance(request, requests.DropFiles)
    return "DELETE", named, KeptNames, {}, None


def part_in(data: bytes, headers: Mapping[str, str]) -> FilePart:
    if not (size := headers.get(SIZE_HEADER, "")).isdecimal():
        raise msgspec.DecodeError(f"it sent a file with no {SIZE_HEADER}")
    return FilePart(data, int(size), headers.get("ETag", "").removeprefix("W/").strip('"'))
