"""The two faces of a stand-in, HTTP and in-process, give the reference's answers."""

import asyncio
import re
import time
import zlib
from contextlib import asynccontextmanager

import aiohttp
import msgspec
import pytest
import zstandard
from xxhash import xxh3_64_intdigest

from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.engines import open_engine
from stoker.policy.interface import Evict, Rank
from stoker.standins import generation
from stoker.standins.engine import StandinEngine
from stoker.standins.samples import sample_json
from stoker.standins.server import Fleet, Served, serving
from stoker.standins.spec import ModelSpec
from stoker.standins.text import Conversation, instruction, text

SPEC = ModelSpec(cache_tokens=1600, block_tokens=16, time_factor=1e-4)


@asynccontextmanager
async def opened(face, spec=SPEC):
    records = []
    async with serving(Fleet([Served("m", spec=spec)]), records.append) as urls:
        config = InstanceConfig(name="m", pool="p", engine="standin", url=urls["m"])
        if face == "http":
            engine = open_engine(config)
        else:
            engine = StandinEngine(config, spec, time.time, records.append)
        engine.records, engine.url = records, urls["m"]
        await engine.describe()
        try:
            yield engine
        finally:
            await engine.close()


class Chat:
    def __init__(self, engine, name):
        self.engine, self.name, self.messages, self.reference = engine, name, [], Conversation()

    async def ask(self, content, tokens=10, options=b"{}", **rest):
        """Returns the result, and whether it is what the reference says."""
        content += instruction(tokens, self.name)
        self.reference.add(content)
        self.messages.append(msgspec.json.encode({"role": "user", "content": content}))
        result = await self.engine.complete(Completion(self.name, self.messages, options, **rest))
        self.messages.append(result.value)
        said = msgspec.json.decode(result.value).get("content")
        return result, said == self.reference.reply(tokens)


@pytest.fixture(params=["http", "inline"])
def face(request):
    return request.param


def test_text_has_its_size_and_compresses_at_most_three_to_one():
    assert [len(text(1, n, 3)) for n in (0, 1, 3_000_000)] == [0, 3, 9_000_000]
    assert text(1, 9) == text(1, 90)[:36] != text(2, 9)
    sample = "".join(text(seed, 500) for seed in range(500)).encode()
    assert len(sample) < 3 * min(len(zlib.compress(sample)), len(zstandard.compress(sample, 12)))


async def test_answers_hold_warm_cold_and_under_eviction(face):
    async def last_hit_rate(chats):
        for turn in range(8):
            for chat in chats:
                result, right = await chat.ask(text(turn and f"{chat.name}{turn}", 37) + 'é\n"')
                assert right
                assert result.timing.prompt_tokens == chat.reference.tokens - 10
        return result.timing.cached_tokens / result.timing.prompt_tokens

    async with opened(face) as engine:
        assert await last_hit_rate([Chat(engine, "alone")]) > 0.8
        assert await last_hit_rate([Chat(engine, f"c{n}") for n in range(10)]) < 0.2


async def test_a_wrongly_reused_block_makes_a_wrong_answer(monkeypatch):
    def by_position(names, rest, salt, size):
        for _ in range(len(rest) // size):
            names.append(xxh3_64_intdigest(bytes(len(names))))

    monkeypatch.setattr(generation, "name_blocks", by_position)
    async with opened("http") as engine:
        assert [(await Chat(engine, n).ask(text(n, 99)))[1] for n in "ab"] == [True, False]


async def test_a_stream_adds_up_to_the_reply(face):
    async with opened(face) as engine:
        pieces = []
        result, right = await Chat(engine, "a").ask("hello", 50, on_text=pieces.append)
        assert right
        assert "".join(pieces) == msgspec.json.decode(result.value)["content"]
        assert result.timing.output_tokens == 50


async def test_salts_keep_caches_apart(face):
    async with opened(face) as engine:
        results = [await Chat(engine, "a").ask(text(1, 64), cache_salt=s) for s in "xyx"]
        assert [(r.timing.cached_tokens, right) for r, right in results] == [
            (0, True),
            (0, True),
            (64, True),
        ]


@pytest.mark.parametrize("order", [Evict("new"), Rank("new", float("-inf"))])
async def test_hints_decide_what_is_evicted(face, order):
    async with opened(face) as engine:
        old, new = Chat(engine, "old"), Chat(engine, "new")
        await old.ask(text("old", 640))
        await new.ask(text("new", 640))
        engine.order([Rank("old", 1.0), order])
        await Chat(engine, "third").ask(text("third", 640))
        assert (await old.ask("on"))[0].timing.cached_tokens == 640


async def test_records_tell_service_from_warming(face):
    async with opened(face) as engine:
        await Chat(engine, "real").ask(text(1, 200), 100)
        await Chat(engine, "warm").ask(text(2, 200), 100, b'{"max_tokens":1}')
        _, real, _, warm = engine.records
        assert (real.event, real.tag, warm.tag, warm.reply_tokens) == ("finished", "real", "", 1)
        service_s = (real.prompt_tokens / 20_000 + 100 * 0.012) * SPEC.time_factor
        assert real.at - real.started_at == pytest.approx(service_s, abs=1e-6)


@pytest.mark.parametrize("on_text", [None, lambda _: None])
async def test_an_abandoned_request_is_aborted(face, on_text, until):
    async with opened(face, ModelSpec(decode_ms_per_token=1e6)) as engine:
        asking = asyncio.create_task(Chat(engine, "a").ask("hello", on_text=on_text))
        await until(lambda: engine.records)
        asking.cancel()
        await until(lambda: engine.records[-1].event == "aborted")


async def test_too_long_a_context_is_refused(face):
    async with opened(face) as engine:
        result, _ = await Chat(engine, "a").ask(text(1, 1600))
        assert msgspec.json.decode(result.value)["kind"] == "ContextTooLong"


async def test_the_pages_that_routers_read():
    async with opened("http") as engine, aiohttp.ClientSession(engine.url) as http:
        await Chat(engine, "a").ask(text(1, 64))
        tokens = await (await http.post("/tokenize", json={"prompt": "abcdabcdx"})).json()
        assert tokens["count"] == 3 and tokens["tokens"][0] == tokens["tokens"][1]
        metrics = await (await http.get("/metrics")).text()
        assert 'vllm:kv_cache_usage_perc{engine="0",model_name="standin"} 0.0' in metrics
        assert (await http.post("/v1/chat/completions", json={"messages": []})).status == 400
        broken = {"messages": [{}], "response_format": {"json_schema": {"schema": {"$ref": "x"}}}}
        assert (await http.post("/v1/chat/completions", json=broken)).status == 500
        await http.post("/reset_prefix_cache")
        assert (await Chat(engine, "a").ask(text(1, 64)))[0].timing.cached_tokens == 0


class Node(msgspec.Struct):
    name: str
    pair: tuple[int, bool]
    tags: dict[str, float]
    children: list["Node"]
    next: "Node | None"


@pytest.mark.parametrize("kind", [list[str], int, Node])
def test_a_sample_fits_its_schema(kind):
    wanted = {"type": "json_schema", "json_schema": {"schema": msgspec.json.schema(kind)}}
    assert msgspec.json.decode(sample_json(wanted), type=kind)


@pytest.mark.parametrize(
    ("sent", "statuses"),
    [
        (b"GET /health?x=1 HTTP/1.0\r\n\r\n", [b"200"]),
        (b"GET /nothing HTTP/1.1\r\nConnection: close\r\n\r\n", [b"404"]),
        (b"SSH-2.0\r\n", [b"400"]),
        (b"GET /health HTTP/1.1\r\n\r\n" * 2, []),
        (
            b"POST /tokenize HTTP/1.1\r\nExpect: 100-continue\r\nConnection: close\r\n"
            b"Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n1\r\n}\r\n0\r\n\r\n",
            [b"100", b"200"],
        ),
    ],
)
async def test_the_server_answers_and_hangs_up_as_http_asks(sent, statuses):
    async with serving(Fleet([Served("m")])) as urls:
        reader, writer = await asyncio.open_connection("127.0.0.1", urls["m"].rpartition(":")[2])
        writer.write(sent)
        assert re.findall(rb"HTTP/1.1 (\d+)", await reader.read()) == statuses
        writer.close()
