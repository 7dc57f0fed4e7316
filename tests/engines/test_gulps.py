"""The quick ways to read a stream give what the careful one does."""

import asyncio
import json
import re
import socket
from collections import deque
from itertools import pairwise
from random import Random
from unittest.mock import Mock

import pytest
from aiohttp import web

from stoker.control.executors import Completion, ListedTokens
from stoker.engines import gulps, http, repeats, replies
from stoker.engines.evidence import evidence_of
from stoker.engines.failures import EngineError
from stoker.engines.listing import noting_tokens
from stoker.protocol.live import joined
from tests.engines.mock import DONE, ask, delta, engine_on, streamed
from tests.engines.test_evidence import spoil

OPTIONS = b'{"tools": [{"function": {"name": "edit"}}]}'
ODD_FIELDS = [{"refusal": "no"}, {"content": ""}, {"reasoning_content": ""}, {"role": "user"}]


def events_of(rng, lists, counts):
    """Those of a vLLM: the echo, reasoning, text and two tool calls, and at times an odd one."""

    def words():
        return rng.choices(["a", " é", "\n", '"prompt_token_ids":[', "🙂", "]"], k=rng.randrange(9))

    name = rng.choice(["reasoning", "reasoning_content"])
    parts = [{name: word} for word in words()] + [{"content": word} for word in words()]
    for index in range(rng.randrange(3)):
        opening = {"id": f"c{index}", "function": {"name": "edit", "arguments": '{"a":"'}}
        rest = [{"function": {"arguments": word}} for word in [*"xyxx"[: rng.randrange(5)], '"}']]
        parts += [{"tool_calls": [{"index": index, **each}]} for each in (opening, *rest)]
    if not rng.randrange(4):
        parts.insert(rng.randint(0, len(parts)), rng.choice(ODD_FIELDS))
    events, made = [], 0
    for fields in [*parts, {"finish_reason": "stop"}]:
        made += (tokens := rng.choice([1, 1, 1, 2]))
        events.append(event := delta(**fields) | {"model": "m"})
        if lists:
            event["choices"][0]["token_ids"] = rng.sample(range(99), tokens)
        if counts:
            event["usage"] = {"prompt_tokens": 7, "completion_tokens": made}
    if len(events) > 2 and rng.randrange(2):
        events[:-1] = spoil(rng)(events[:-1])
    first = delta(role="assistant") | {"prompt_token_ids": [*range(rng.randrange(300))]}
    last = {"choices": [], "usage": {"prompt_tokens": 7, "completion_tokens": made}}
    lines = [json.dumps(it, separators=(",", ":")) for it in (first, *events, last)]
    return b"".join(f"data: {line}\n\n".encode() for line in lines) + DONE


def read(pieces, evidence):
    shown = []
    reader = replies.ReplyReader(
        Completion("c", [], OPTIONS, on_text=shown.append), False, evidence
    )
    try:
        for piece in pieces:
            reader.feed_events(piece)
        reader.end_events(reset=False)
        result = reader.result(100)
    except EngineError as error:
        return type(error), str(error)
    proof = evidence and (evidence.is_plain(reader.tally), reader.tally.leaps)
    return result, joined(shown), reader.last_token, reader.model, proof


@pytest.mark.parametrize("counts", [True, False])
@pytest.mark.parametrize("lists", [True, False])
@pytest.mark.parametrize("evidence", [evidence_of("vllm", "0.36.0", "", ""), None])
@pytest.mark.parametrize("compiled", [True, False])
def test_the_short_path_changes_no_outcome(evidence, lists, counts, compiled, monkeypatch):
    if not compiled:
        monkeypatch.setattr(repeats, "FORM_TRIES", 0)
    read_run, runs = replies.read_run, []
    for seed in range(400):
        rng = Random(seed)
        stream = events_of(rng, lists, counts)
        cuts = sorted(rng.sample(range(len(stream)), rng.choice([0, 3, 30])))
        pieces = [stream[a:b] for a, b in zip([0, *cuts], [*cuts, None], strict=True)]
        with monkeypatch.context() as patch:
            patch.setattr(replies, "read_run", lambda *it: runs.append(read_run(*it)) or runs[-1])
            quick = read(pieces, evidence)
            patch.setattr(replies, "read_run", lambda *_: None)
            patch.setattr(replies.EchoCutter, "cut", lambda _, piece: piece)
            assert quick == read([stream], evidence), seed
    assert sum(map(bool, runs)) > 100 or (evidence and not (lists or counts))


def test_no_damage_to_an_event_passes_for_a_repeat(monkeypatch):
    """Each stream has a few bytes changed, cut out or put in, and is read in whole events."""
    evidence, scan, sizes = evidence_of("vllm", "0.36.0", "", ""), repeats.scan, []
    junk = [b"", b"0", b"9" * 9, b",", b'"', b"\\", b"\n", b"\xff", b"\\ud83d", b"-", b".5", b" "]
    for seed in range(4000):
        rng = Random(seed)
        stream = events_of(rng, True, True)
        for _ in range(rng.choice([1, 1, 2])):
            holes = [it.end() for it in re.finditer(rb'(ent|ing|nts)":"|ids":\[|ens":', stream)]
            at = max(rng.choice(holes[1:]) + rng.randrange(-2, 4), holes[1])
            stream = stream[:at] + rng.choice(junk) + stream[at + rng.randrange(3) :]
        ends = [it.end() for it in re.finditer(b"\n\n", stream) if not rng.randrange(3)]
        pieces = [stream[a:b] for a, b in zip([0, *ends], [*ends, None], strict=True)]
        with monkeypatch.context() as patch:
            patch.setattr(repeats, "scan", lambda *it: sizes.append(scan(*it)[0]) or scan(*it))
            quick = read(pieces, evidence)
            patch.setattr(replies, "read_run", lambda *_: None)
            assert quick == read(pieces, evidence), seed
    assert sum(map(bool, sizes)) > 2000


HEAD = (
    b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nConnection: close\r\n"
    b"Transfer-Encoding: chunked\r\n\r\n"
)


def read_from_a_socket(writes, lends):
    """Each write is one gulp."""
    shown, outcomes, note = [], [], noting_tokens(listed := ListedTokens())
    evidence = evidence_of("vllm", "0.36.0", "", "")
    reader = replies.ReplyReader(
        Completion("c", [], OPTIONS, on_text=shown.append), False, evidence
    )
    near, far = socket.socketpair()
    with near, far:
        near.setblocking(False)
        connection = http._HttpConnection(deque())
        extras = {"socket": near}.get
        connection.connection_made(Mock(get_extra_info=extras, is_closing=bool))
        pace = gulps.Pace("h", lambda: True, reader if lends else None, note)
        exchange = http.Exchange(
            outcomes.append, lambda it: note(it) or reader.feed_events(it), pace
        )
        connection.send(exchange, [])
        for data in writes:
            if source := connection._source:
                far.sendall(data)
                gulps._Gulps()._read([source])
            else:
                connection.data_received(data)
        connection.connection_lost(None)
    try:
        if isinstance(outcomes[0], Exception):
            raise outcomes[0]
        reader.end_events(reset=False)
        return reader.result(100), joined(shown), reader.last_token, reader.tally.leaps, listed
    except (EngineError, ConnectionError) as error:
        return type(error), str(error), joined(shown)


async def test_events_that_bypass_the_parsers_change_no_outcome(monkeypatch):
    """Chunks hold one event, several or a part of one, and some are damaged."""
    monkeypatch.setattr(gulps._Gulps, "await_tick", lambda _: None)
    take, taken = repeats.Repeats.take, []
    monkeypatch.setattr(repeats.Repeats, "take", lambda *it: taken.append(take(*it)) or taken[-1])
    for seed in range(1500):
        rng = Random(seed)
        stream = events_of(rng, True, True)
        ends = {it.end() for it in re.finditer(b"\n\n", stream) if rng.randrange(6)}
        ends = sorted({0, len(stream), *ends, *rng.sample(range(len(stream)), rng.randrange(2))})
        sizes = rng.choice([b"%x", b"%X", b"0%x", b"%x;a=b"])
        chunks = [b"%b\r\n%b\r\n" % (sizes % (b - a), stream[a:b]) for a, b in pairwise(ends)]
        if not rng.randrange(3):
            chunk = chunks[number := rng.randrange(len(chunks))]
            at, junk = rng.choice([0, 2, 3, -2, -1, len(chunk) // 2]), rng.choice([b"0", b"\xff"])
            chunks[number] = chunk[:at] + junk + chunk[at:]
        writes = [HEAD]
        for chunk in [*chunks, b"0\r\n\r\n"]:
            at = rng.choice([0, 0, 0, 0, len(chunk), rng.randrange(len(chunk))])
            writes[-1:] = filter(None, [writes[-1] + chunk[:at], chunk[at:]])
        assert read_from_a_socket(writes, True) == read_from_a_socket(writes, False), seed
    assert sum(taken) > 500


@pytest.mark.parametrize(
    "fields",
    [
        {"x": {"content": "a"}},
        {"x": {"token_ids": [5]}},
        {"x": {"completion_tokens": 5}},
        {"usage": {"prompt_tokens": 7}},
    ],
)
def test_an_event_with_a_hole_in_the_wrong_place_gives_no_form(fields):
    def form_with(more):
        event = json.dumps(delta(content="a") | more, separators=(",", ":"))
        return repeats.form_of(f"data: {event}\n\n".encode(), "")

    assert form_with({}).holes == b"s" and form_with(fields) is None


def test_an_echo_that_breaks_off_takes_no_event_with_it():
    events = b'data: {"prompt_token_ids":[1,2\n\ndata: {"choices":[]}\n\n'
    assert replies.EchoCutter().cut(events).endswith(b'\n\ndata: {"choices":[]}\n\n')


async def test_a_reply_ends_at_once_though_its_stream_is_read_on_a_tick(monkeypatch):
    monkeypatch.setattr(gulps._Gulps, "await_tick", lambda _: None)
    begun, shown = asyncio.Event(), []

    async def answer(request):
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        await response.prepare(request)
        for word in "abcd":
            await response.write(b"data: %b\n\n" % json.dumps(delta(content=word)).encode())
            await begun.wait()
            await asyncio.sleep(0.01)
        await response.write(b"data: %b\n\n%b" % (json.dumps(delta("stop")).encode(), DONE))
        return response

    async with engine_on(answer) as (engine, _), asyncio.timeout(60):
        await ask(engine, on_text=lambda it: shown.append(it) or begun.set(), is_watched=bool)
    assert shown == ["a", "bcd"]


@pytest.mark.parametrize("watched", [True, False])
async def test_what_has_gathered_is_read_while_the_reply_goes_on(watched):
    heard = {word: asyncio.Event() for word in "ab"}
    chunks = delta(content="a"), heard["a"], delta(content="b"), heard["b"], delta("stop"), DONE
    async with engine_on(streamed(*chunks)) as (engine, _), asyncio.timeout(60):
        result = await ask(engine, on_text=lambda it: heard[it].set(), is_watched=lambda: watched)
    assert json.loads(result.value)["content"] == "ab"
