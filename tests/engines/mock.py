"""A model server that answers as it is told, and an adapter on it."""

import asyncio
import json
from contextlib import aclosing, asynccontextmanager

from aiohttp import web
from aiohttp.test_utils import TestServer

from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.engines import open_engine
from stoker.engines.live import coalesce
from stoker.protocol.outcomes import OutcomeStatus

HELLO = {"role": "user", "content": "hello"}
DONE = b"data: [DONE]\n\n"


def said(content="hello", finish_reason="stop", **message):
    choice = {"message": {"role": "assistant", "content": content, **message}}
    usage = {"prompt_tokens": 9, "completion_tokens": 2}
    return {"choices": [choice | {"finish_reason": finish_reason}], "usage": usage}


def delta(finish_reason=None, **fields):
    return {"choices": [{"index": 0, "delta": fields, "finish_reason": finish_reason}]}


def streamed(*chunks, cut=False):
    """A chunk is JSON, raw bytes, or an event to wait for."""

    async def answer(request):
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        await response.prepare(request)
        for chunk in chunks:
            if isinstance(chunk, asyncio.Event):
                await chunk.wait()
            elif isinstance(chunk, bytes):
                await response.write(chunk)
            else:
                await response.write(f"data: {json.dumps(chunk)}\n\n".encode())
        if cut:
            request.transport.close()
        return response

    return answer


def either(stream, whole):
    """Answers in the form that the request asks for."""

    async def answer(request):
        asked = await request.json()
        return await stream(request) if asked["stream"] else web.json_response(whole)

    return answer


def refusing(is_bad, status, words):
    """Refuses each chat of whose messages `is_bad` holds."""

    async def answer(request):
        if is_bad((await request.json())["messages"]):
            return web.json_response({"error": {"message": words}}, status=status)
        return web.json_response(said())

    return answer


async def never(request):
    await asyncio.Event().wait()


class Mock:
    """`answers` are used in turn, the last for ever: JSON, text, (status, either), or a handler."""

    def __init__(self, answers, pages):
        self.answers = list(answers)
        self.pages = {"/v1/models": {"data": []}, "/health": {}} | pages
        self.chats, self.posts, self.headers, self.aborted = [], [], [], 0
        self.is_sound = False
        """It answers canaries, and they use none of `answers`."""

    async def handle(self, request):
        self.headers.append(request.headers)
        if request.path == "/v1/chat/completions":
            if self.is_sound and (await request.json()).get("max_tokens") == 1:
                return web.json_response(said())
            self.chats.append(await request.json())
            answer = self.answers.pop(0) if len(self.answers) > 1 else self.answers[0]
        else:
            if request.method == "POST":
                self.posts.append((request.path, await request.json()))
            answer = self.pages.get(request.path, (404, "not found"))
        if callable(answer):
            try:
                return await answer(request)
            except asyncio.CancelledError:
                self.aborted += 1
                raise
        status, body = answer if isinstance(answer, tuple) else (200, answer)
        if isinstance(body, str):
            return web.Response(status=status, text=body)
        return web.json_response(body, status=status)


@asynccontextmanager
async def mocked(*answers, pages=None):
    mock, app = Mock(answers or [said()], pages or {}), web.Application(client_max_size=1 << 26)
    app.router.add_route("*", "/{path:.*}", mock.handle)
    async with TestServer(app) as server:
        mock.url, mock.close = f"http://127.0.0.1:{server.port}", server.close
        yield mock


@asynccontextmanager
async def engine_on(*answers, kind="openai", pages=None, **config):
    """Most answers have no counts, so the operator vouches for streams unless a test says not."""
    config.setdefault("stream", "trusted")
    async with mocked(*answers, pages=pages) as mock:
        engine = open_engine(
            InstanceConfig(name="m", pool="p", url=mock.url, engine=kind, **config)
        )
        engine.aclose = engine.close
        async with aclosing(engine):
            mock.instance = await engine.describe()
            yield engine, mock


def ask(engine, options=b"{}", chat="chat", **rest):
    return engine.complete(Completion(chat, [json.dumps(HELLO).encode()], options, **rest))


def joined(deltas):
    return coalesce(deltas, None)


def failure(result):
    assert result.status is OutcomeStatus.FAILED
    return json.loads(result.value)["kind"], result.retry
