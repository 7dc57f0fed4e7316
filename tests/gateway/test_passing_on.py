"""What the gateway lets through to an engine, and what it takes for the same request."""

import json

import openai
import pytest

import stoker
from stoker.gateway.bodies import read_request
from tests.engines.mock import mocked, refusing, said

URL = "http://127.0.0.1:9/a.png"


def read(part, **settings):
    messages = [{"role": "user", "content": [part]}, {"role": "assistant", "content": "a"}]
    return read_request(json.dumps({"model": "m", "messages": messages}).encode(), **settings)


@pytest.mark.parametrize(
    "part",
    [
        {"type": "image_url", "image_url": {"url": URL}},
        {"type": "input_image", "image_url": URL},
        {"type": "text", "text": "a", "video_url": {"url": "/srv/a"}},
        {"type": "input_audio", "input_audio": {"data": URL}},
        {"type": "input_audio", "input_audio": {"data": "/srv/a.wav"}},
        {"type": "image", "image": " FILE:///srv/a"},
        {"type": "image", "image": "/srv/a.png"},
        {"type": "video", "video": ["frames/1.jpg"]},
        {"type": "image", "image": "/srv/uploads/tenant-b/scan_0042"},
        {"type": "image", "image": "/" * 5000 + "srv/scan"},
        {"type": "audio", "audio": "uploads/call"},
        {"type": "input_audio", "input_audio": {"data": "//usr/share/call"}},
        {"type": "file", "file": {"file_data": "../a.pdf"}},
        {"type": "file", "file": {"file_data": "uploads/scan"}},
        {"type": "file", "file": {"fileData": "scan"}},
        {"type": "input_audio", "input_audio": {"data": "uploads/call"}},
        {"type": "input_audio", "input_audio": {"type": "text", "data": URL}},
        {"type": "input_audio", "input_audio": {"type": "redacted_thinking", "data": "a/b"}},
        {"type": "tool_use", "input": {}, "image_url": URL},
        {"type": ["tool_use"], "input": {"url": URL}},
    ],
)
def test_media_cannot_be_named_by_address_unless_the_operator_allows_it(part):
    with pytest.raises(stoker.BadRequest, match="allow_media_urls"):
        read(part)
    assert json.dumps(part, separators=(",", ":")).encode() in read(part, urls=True).messages[0]


@pytest.mark.parametrize(
    "part",
    [
        {"type": "image_url", "image_url": {"url": "data:image/png;base64,AAAA", "detail": "low"}},
        {"type": "input_audio", "input_audio": {"data": "//uQAA==", "format": "mp3"}},
        {"type": "text", "text": URL},
        {"type": "image", "image": "/9j/4AAQSkZJRgABAQ=="},
        {"type": "audio", "audio": "/v8BAP7/" * 1000},
        {"type": "file", "file": {"file_data": "V2h5Pz8/Cg=="}},
        {"type": "file", "file": {"file_data": "JVBERi0xLjQKJeLjz9MK"}},
        {"type": "document", "source": {"type": "text", "data": "The grass is green."}},
        {"type": "text", "text": "a", "metadata": "from the wiki", "profile": "b c"},
        {"type": "tool_use", "id": "1", "name": "read", "input": {"path": "a.py", "url": URL}},
        {"type": "redacted_thinking", "data": "/mwKAhgBEgy3va3pzix/LafPsn4a"},
    ],
)
def test_media_in_the_request_and_text_about_addresses_are_passed_on(part):
    assert read(part).replies == [1]


async def test_a_clients_messages_are_not_joined_for_a_template(gateway):
    messages = [{"role": "user", "content": each} for each in ("one", "two")]
    answer = refusing(lambda chat: len(chat) > 1, 400, "roles must alternate")
    async with mocked(answer) as mock, gateway(mock.url) as cluster:
        with pytest.raises(openai.BadRequestError, match="must alternate"):
            await cluster.client().chat.completions.create(model="coder", messages=messages)
    assert [chat["messages"] for chat in mock.chats] == [messages]


async def test_a_keyed_retry_may_have_its_options_in_another_order(gateway):
    options = {"top_k": 5, "min_p": 0.5}
    async with mocked(said("first"), said("second")) as mock, gateway(mock.url) as cluster:
        for body in (options, dict(reversed(options.items()))):
            reply = await cluster.client("s").chat.completions.create(
                model="coder",
                messages=[{"role": "user", "content": "hi"}],
                extra_body=body,
                extra_headers={"Idempotency-Key": "k"},
            )
            assert reply.choices[0].message.content == "first"


def test_brackets_in_a_text_do_not_make_the_order_of_keys_count():
    message = {"role": "user", "content": '"[1],' * 500_001}
    bodies = [{"model": "m", "messages": [m]} for m in (message, dict(reversed(message.items())))]
    first, second = (read_request(json.dumps(body).encode(), keyed=True) for body in bodies)
    assert first.fingerprint == second.fingerprint
