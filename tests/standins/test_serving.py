"""The two faces of a stand-in, HTTP and in-process, give the reference's answers."""

import asyncio
import re
import time
import zlib
from contextlib import asynccontextmanager
from datetime import date, timedelta
from decimal import Decimal
from random import Random
from uuid import UUID

import aiohttp
import msgspec
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from stoker import sim
from stoker.config import InstanceConfig
from stoker.control.continuing import check_exact, go_on
from stoker.control.executors import Completion, ListedTokens
from stoker.engines import open_engine
from stoker.policy.interface import Evict, Rank
from stoker.standins import generation
from stoker.standins.engine import IdleChats, StandinEngine
from stoker.standins.samples import sample_json
from stoker.standins.server import FleetSpec, Served, serving
from stoker.standins.sharing import sharing
from stoker.standins.spec import ModelSpec
from stoker.standins.text import Conversation, instruction, text
from stoker.standins.tiers import HostTier

SPEC = ModelSpec(cache_tokens=1600, block_tokens=16, time_factor=1e-4)
BATCHED = replace(SPEC, engine="batched", step_tokens=100)


@asynccontextmanager
async def opened(face, spec=SPEC):
    records = []
    async with serving(FleetSpec([Served("m", spec=spec)]), records.append) as urls:
        adapter = "standin" if spec.engine == "lane" else "vllm"
        config = InstanceConfig(name="m", pool="p", engine=adapter, url=urls["m"])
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


@pytest.fixture(params=[SPEC, BATCHED], ids=["lane", "batched"])
def spec(request):
    return request.param


def test_text_has_its_size_and_compresses_at_most_three_to_one():
    assert [len(text(1, n, 3)) for n in (0, 1, 3_000_000)] == [0, 3, 9_000_000]
    assert text(1, 9) == text(1, 90)[:36] != text(2, 9)
    sample = "".join(text(seed, 500) for seed in range(500)).encode()
    assert len(sample) < 3 * min(len(zlib.compress(sample)), len(zstandard.compress(sample, 12)))


async def test_answers_hold_warm_cold_and_under_eviction(face, spec):
    async def last_hit_rate(chats):
        for turn in range(8):
            for chat in chats:
                result, right = await chat.ask(text(turn and f"{chat.name}{turn}", 37) + 'é\n"')
                assert right
                assert result.timing.prompt_tokens == chat.reference.tokens - 10
        return result.timing.cached_tokens / result.timing.prompt_tokens

    async with opened(face, spec) as engine:
        assert await last_hit_rate([Chat(engine, "alone")]) > 0.8
        assert await last_hit_rate([Chat(engine, f"c{n}") for n in range(10)]) < 0.2


async def test_a_wrongly_reused_block_makes_a_wrong_answer(monkeypatch, spec):
    def by_position(names, rest, salt, size):
        for _ in range(len(rest) // size):
            names.append(xxh3_64_intdigest(bytes(len(names))))

    monkeypatch.setattr(generation, "name_blocks", by_position)
    async with opened("http", spec) as engine:
        assert [(await Chat(engine, n).ask(text(n, 99)))[1] for n in "ab"] == [True, False]


@settings(max_examples=60, derandomize=True, deadline=None)
@given(st.integers(0, 1 << 32), st.sampled_from([SPEC, BATCHED]))
def test_chats_that_are_edited_and_moved_are_answered_as_if_read_whole(seed, spec):
    async def main():
        rng, chats, messages = Random(seed), IdleChats([spec]), []
        config = InstanceConfig(name="m", pool="p")
        keeping = [StandinEngine(config, spec, time.time, chats=chats) for _ in range(2)]
        reading = [StandinEngine(config, spec, time.time) for _ in range(2)]
        for turn in range(25):
            del messages[rng.choice([99, 99, -1, -2, rng.randint(0, 9)]) :]
            for _ in range(rng.randint(not messages, 2)):
                content = text(rng.randrange(3), 60)[: rng.choice([0, 64, rng.randint(1, 99)])]
                messages.append(msgspec.json.encode({"role": "user", "content": content}))
            server, salt = rng.randrange(2), rng.choice(["", "", "", "salt"])
            kept = await keeping[server].complete(Completion("a", messages, b"{}", 0, salt))
            read = await reading[server].complete(Completion(str(turn), messages, b"{}", 0, salt))
            assert kept == read and kept.timing.output_tokens
            messages.append(kept.value)

    sim.run(main())


async def test_a_wrong_block_spoils_the_answer_of_a_chat_that_was_read_before(monkeypatch):
    read = HostTier.read
    monkeypatch.setattr(HostTier, "read", lambda *given: [state ^ 1 for state in read(*given)])
    async with opened("inline", replace(BATCHED, host_cache_tokens=16_000)) as engine:
        chat = Chat(engine, "a")
        assert (await chat.ask(text("a", 800)))[1]
        await Chat(engine, "b").ask(text("b", 1570))
        assert not (await chat.ask("on"))[1]


@pytest.mark.parametrize("on_text", [None, lambda _: None])
async def test_a_deadline_aborts_a_request(on_text):
    async with opened("inline", replace(BATCHED, time_factor=1e5)) as engine:
        result, _ = await Chat(engine, "a").ask("hello", timeout_s=0.01, on_text=on_text)
        assert msgspec.json.decode(result.value)["kind"] == "Timeout"
        assert [record.event for record in engine.records] == ["started", "aborted"]


async def test_a_stream_adds_up_to_the_reply(face, spec):
    async with opened(face, spec) as engine:
        pieces = []
        result, right = await Chat(engine, "a").ask("hello", 50, on_text=pieces.append)
        assert right
        assert "".join(pieces) == msgspec.json.decode(result.value)["content"]
        assert result.timing.output_tokens == 50


async def test_salts_keep_caches_apart(face, spec):
    async with opened(face, spec) as engine:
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
async def test_an_abandoned_request_is_aborted(face, on_text, until, spec):
    async with opened(face, replace(spec, time_factor=1e5)) as engine:
        asking = asyncio.create_task(Chat(engine, "a").ask("hello", on_text=on_text))
        await until(lambda: engine.records)
        asking.cancel()
        await until(lambda: engine.records[-1].event == "aborted")


async def test_too_long_a_context_is_refused(face, spec):
    async with opened(face, spec) as engine:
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


async def test_a_batched_server_looks_like_stock_vllm():
    spec = replace(BATCHED, host_cache_tokens=3200)
    async with opened("http", spec) as engine, aiohttp.ClientSession(engine.url) as http:
        described = await engine.describe()
        assert (described.cache_tokens, described.block_tokens, described.hints) == (
            1600,
            16,
            False,
        )
        assert (await http.post("/ranks", json={})).status == 404
        assert "retention" not in await (await http.get("/v1/models")).text()
        assert 'cpu_kv_cache_size_tokens="3200"' in await (await http.get("/metrics")).text()


async def test_a_requests_service_has_its_delay_and_its_intake(face):
    spec = replace(BATCHED, frontend_ms=30, frontend_ms_per_k=200, intake_ms=20, time_factor=1)
    async with opened(face, spec) as engine:
        began = time.time()
        result, right = await Chat(engine, "a").ask(text(1, 64), tokens=2)
        took_s, record = time.time() - began, engine.records[-1]
    alone_s = spec.alone_s(result.timing.prompt_tokens, result.timing.prompt_tokens, 2)
    assert right and took_s >= alone_s > 0.07
    assert record.at - record.started_at - record.paused_s == pytest.approx(alone_s, abs=1e-4)


async def test_token_ids_warm_a_chat_at_their_own_price():
    spec = replace(BATCHED, frontend_ms_per_k=1000, frontend_ids_ms_per_k=100, time_factor=1)
    content = "é" + text(1, 64)
    async with opened("http", spec) as engine, aiohttp.ClientSession(engine.url) as http:
        began = time.time()
        tokenized = await http.post("/tokenize", json={"messages": [{"content": content}]})
        assert time.time() - began > 0.06
        sliced = {"prompt": (await tokenized.json())["tokens"][:49], "max_tokens": 1}
        reply = await (await http.post("/v1/completions", json=sliced)).json()
        assert reply["usage"]["prompt_tokens"] == 49 and len(reply["choices"][0]["text"]) == 4
        record, as_text_s = engine.records[-1], spec.alone_s(49, 49, 1)
        assert record.at - record.arrived_at == pytest.approx(as_text_s - 0.049 * 0.9, abs=1e-4)
        result, right = await Chat(engine, "a").ask(content)
        assert right and result.timing.cached_tokens == 48
        assert (await http.post("/v1/completions", json={"prompt": [-1]})).status == 400


async def test_a_stream_names_each_of_its_tokens_if_asked():
    asked = {"messages": [{"content": instruction(33)}], "stream": True, "return_token_ids": True}
    async with opened("http", BATCHED) as engine, aiohttp.ClientSession(engine.url) as http:
        body = await (await http.post("/v1/chat/completions", json=asked)).read()
        chunks = [msgspec.json.decode(each)["choices"][0] for each in re.findall(rb"{.*}", body)]
        reply = "".join(chunk["delta"].get("content", "") for chunk in chunks)
        whole = await (await http.post("/tokenize", json={"prompt": reply})).json()
    assert [token for chunk in chunks for token in chunk.get("token_ids", ())] == whole["tokens"]
    assert whole["count"] == 33


async def test_replies_are_computed_through_the_host_tier(face):
    async with opened(face, replace(BATCHED, host_cache_tokens=16_000)) as engine:
        chat = Chat(engine, "a")
        await chat.ask(text("a", 800))
        await Chat(engine, "b").ask(text("b", 1585))
        result, right = await chat.ask("on")
        assert right and result.timing.cached_tokens == 800
        assert engine.records[-1].loaded_tokens == 800


async def test_a_wrong_block_in_the_host_tier_makes_a_wrong_answer(monkeypatch):
    read = HostTier.read
    monkeypatch.setattr(HostTier, "read", lambda *given: [state ^ 1 for state in read(*given)])
    async with opened("inline", replace(BATCHED, host_cache_tokens=16_000)) as engine:
        asks = [("a", 800), ("b", 1570), ("a", 800)]
        answers = [await Chat(engine, name).ask(text(name, size)) for name, size in asks]
        assert [right for _, right in answers] == [True, True, False]


@pytest.mark.parametrize("host_tokens", [0, 4000])
def test_answers_and_streams_hold_under_preemption(host_tokens):
    async def talk(chat):
        for turn in range(3):
            times = []
            content = text(turn and f"{chat.name}{turn}", 50)
            _, right = await chat.ask(content, 200, on_text=lambda _, t=times: t.append(now()))
            assert right and len(set(times)) == 20

    async def main():
        spec = replace(BATCHED, host_cache_tokens=host_tokens, time_factor=1)
        config, records = InstanceConfig(name="m", pool="p"), []
        engine = StandinEngine(config, spec, now, records.append)
        await asyncio.gather(*(talk(Chat(engine, f"c{n}")) for n in range(8)))
        return records

    def now():
        return asyncio.get_running_loop().time()

    records = sim.run(main())
    assert [record.event for record in records].count("started") == 24
    assert any(record.paused_s > 0.1 for record in records)
    again = [r.prefilled_tokens + r.loaded_tokens - r.prompt_tokens for r in records]
    assert max(again) > 0, "some request computed or loaded its own reply again"


async def test_processes_share_a_tier_that_outlives_them():
    async def cached_tokens(address):
        async with serving(FleetSpec([Served("m", spec=BATCHED)], tier=address)) as urls:
            engine = open_engine(InstanceConfig(name="m", pool="p", engine="vllm", url=urls["m"]))
            result, right = await Chat(engine, "a").ask(text(1, 64))
            await engine.close()
        assert right
        return result.timing.cached_tokens

    with sharing(HostTier(100)) as address:
        assert [await cached_tokens(address) for _ in range(2)] == [0, 64]


class Node(msgspec.Struct):
    name: str
    pair: tuple[int, bool]
    tags: dict[str, float]
    children: list["Node"]
    next: "Node | None"


@pytest.mark.parametrize("kind", [list[str], int, Node, date, timedelta, UUID, Decimal])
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
    async with serving(FleetSpec([Served("m")])) as urls:
        reader, writer = await asyncio.open_connection("127.0.0.1", urls["m"].rpartition(":")[2])
        writer.write(sent)
        assert re.findall(rb"HTTP/1.1 (\d+)", await reader.read()) == statuses
        writer.close()


@pytest.mark.parametrize("face", ["http", "in-process"])
async def test_a_reply_can_be_interrupted_and_go_on(face):
    async with opened(face, replace(BATCHED, time_factor=0.02)) as engine:
        asked, pieces, listed = "go " + instruction(1000, "tag"), [], ListedTokens()
        message, so_far = msgspec.json.encode({"role": "user", "content": asked}), asyncio.Queue()

        def hear(piece):
            pieces.append(piece)
            so_far.put_nowait(("".join(pieces), replace(listed, tokens=listed.tokens[:])))

        whole = Completion("chat", [message], b"{}", on_text=hear, listed=listed)
        stayed = await engine.complete(whole)
        begun = await check_exact(engine, whole, *await so_far.get())
        moved = await go_on(engine, whole, begun)
        assert 0 < len(begun.tokens) < 1000 and moved.value == stayed.value
        assert moved.timing.output_tokens == 1000 - len(begun.tokens)
