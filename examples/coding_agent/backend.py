"""A product's whole backend for the assistant: it serves the page, and gives its user a token.

STOKER_TOKEN=... python backend.py https://HOST:7420
"""

import os
import sys
from pathlib import Path

from aiohttp import web

import stoker

HERE = Path(__file__).parent


def site(client: stoker.AsyncClient, url: str, user: str) -> web.Application:
    """Yours would take `user` from each request's sign-in."""

    async def page(request: web.Request) -> web.FileResponse:
        return web.FileResponse(HERE / "page.html")

    async def script(request: web.Request) -> web.FileResponse:
        return web.FileResponse(HERE.parents[1] / "clients/browser/stoker.js")

    async def token(request: web.Request) -> web.Response:
        minted = await client.user_token(group=user, agents=["assistant"], sessions_max=50)
        return web.json_response({"url": url, "group": user, "token": minted.token})

    app = web.Application()
    app.add_routes([web.get("/", page), web.get("/stoker.js", script), web.post("/token", token)])
    return app


if __name__ == "__main__":
    hosts = stoker.AsyncClient(sys.argv[1], token=os.environ["STOKER_TOKEN"])
    web.run_app(site(hosts, sys.argv[1], "demo"), host="127.0.0.1", port=8080)
