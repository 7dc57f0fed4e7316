"""Lets the pages of the cluster's `allowed_origins` read its replies (CORS)."""

from aiohttp import web

from stoker.api.streams import EVENT_AT_HEADER, GENERATION_HEADER
from stoker.protocol.operations import REQUEST_ID_HEADER

ORIGIN_HEADERS = web.RequestKey[tuple[tuple[str, str], ...]]("origin_headers")
"""Set on a request from such a page. Every reply to it must have these."""

_PREFLIGHT = {
    "Access-Control-Allow-Methods": "GET, PUT, POST",
    "Access-Control-Allow-Headers": (
        f"Authorization, Content-Type, Last-Event-ID, {EVENT_AT_HEADER}, {REQUEST_ID_HEADER}"
    ),
    "Access-Control-Max-Age": "7200",
}


def note_origin(request: web.Request, allowed: frozenset[str]) -> web.Response | None:
    """Returns the answer, if it is a browser's question before a request. That has no token."""
    if (origin := request.headers.get("Origin")) not in allowed:
        return None
    request[ORIGIN_HEADERS] = (
        ("Access-Control-Allow-Origin", origin),
        ("Access-Control-Expose-Headers", f"Retry-After, {GENERATION_HEADER}"),
        ("Vary", "Origin"),
    )
    return web.Response(status=204, headers=_PREFLIGHT) if request.method == "OPTIONS" else None


async def add_origin_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(request.get(ORIGIN_HEADERS, ()))
