"""A request is read the same whether or not its host knows a prefix of it."""

import json
from random import Random

import pytest
from msgspec.structs import replace

import stoker
from stoker.gateway import bodies, prefixes
from stoker.gateway.apis import APIS
from stoker.gateway.apis.reading import Seal
from stoker.gateway.bodies import read_request
from stoker.gateway.prefixes import KnownPrefixes
from stoker.protocol.direct import seed_of
from stoker.protocol.transcript import Transcript
from tests.engines.mock import mocked, said
from tests.gateway.test_apis import CHAT, MESSAGES, PICTURE, PNG, RESPONSES


def message(role, content, **rest):
    return {"role": role, "content": content, **rest}


def usual_items(text):
    return [message("user", text), message("assistant", text), message("system", text)] + [
        message("user", text),
        message("assistant", text),
    ] * 3


def chat_items(text, name):
    return [message("tool", text, tool_call_id=name), message("assistant", None, tool_calls=[])]


def messages_items(text, name):
    image = {"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": PNG}}
    call = {"type": "tool_use", "id": name, "name": "f", "input": {"messages": [text]}}
    result = {"type": "tool_result", "tool_use_id": name, "content": [image]}
    tool = {"type": "tool_definition", "definition": {"name": name, "input_schema": {}}}
    words = {"type": "text", "text": text}
    return [
        message("assistant", [{"type": "thinking", "thinking": text}, call]),
        message("assistant", [{"type": "redacted_thinking", "data": str(Seal(fields={"a": 1}))}]),
        message("user", [result]),
        message("user", [result, words | {"cache_control": {"type": "ephemeral"}}]),
        message("user", [call]),
        message("assistant", [result]),
        message("user", []),
        message("assistant", []),
        message("system", text, clear_at="next_user_message"),
        message("system", [words, {"type": "tool_addition", "tool": tool}]),
    ]


def responses_items(text, name):
    tools, image = (
        [{"type": "function", "name": name}],
        {"type": "input_image", "image_url": PICTURE},
    )
    return [
        message("developer", text),
        {"type": "reasoning", "content": [{"type": "reasoning_text", "text": text}]},
        {"type": "function_call", "call_id": name, "name": "f", "arguments": text},
        {"type": "function_call_output", "call_id": name, "output": text},
        {"type": "function_call_output", "call_id": name, "output": [image]},
        {"type": "additional_tools", "tools": tools},
        {"type": "tool_search_output", "call_id": name, "tools": tools},
        {"type": "configuration_update", "reasoning": {"effort": name}},
        {"type": "compaction", "encrypted_content": str(Seal(fields={"summary": text}))},
    ]


CHATS = 100
ITEMS = {CHAT: chat_items, MESSAGES: messages_items, RESPONSES: responses_items}
FIELDS = {
    CHAT: [{"temperature": 1}],
    MESSAGES: [{"system": "One"}, {"system": "Two"}, {"max_tokens": 0}],
    RESPONSES: [{"instructions": "One"}, {"reasoning": {"context": "current_turn"}}],
}
WRONG = [message("nobody", "x"), message("user", [{"type": "image_url", "url": "file:/a"}]), 7]
DAMAGE = [
    (b"", b'"model":"m",'),
    (b"]", b",]"),
    (b"]", b"]]"),
    (b"]", b'],"input":[],"messages":[]'),
]


def bodies_of_a_chat(rng, path):
    """It grows, and is now and then cut, edited, or sent with other fields or with a fault."""

    def item():
        text = rng.choice(['{"a": [1]}\n', "é🙂", '"messages":[{', "x"]) * rng.randrange(1, 30)
        return rng.choice(usual_items(text) + ITEMS[path](text, f"n{rng.randrange(4)}"))

    items, name, extra = [], APIS[path].list_name, {}
    form = rng.choice([{}, {"indent": 1}, {"separators": (",", ":"), "ensure_ascii": False}])
    for _ in range(20):
        if items and rng.random() < 0.15:
            del items[-rng.randrange(1, 6) :]
        if items and rng.random() < 0.15:
            items[-rng.randrange(1, 6) % len(items)] = item()
        items += [item() for _ in range(rng.randrange(5))]
        sent = items + [rng.choice(WRONG)] * (rng.random() < 0.05)
        if rng.random() < 0.2:
            extra = rng.choice([{}, *FIELDS[path]])
        decoy = {"metadata": {name: rng.choice([sent, sent[:-1]])}} if rng.random() < 0.1 else {}
        fields = [*({"model": "m", name: sent} | extra | decoy).items()]
        rng.shuffle(fields)
        body = json.dumps(dict(fields), **form).encode()
        if rng.random() < 0.05:
            old, new = rng.choice(DAMAGE)
            body = new.join(body.rsplit(old, 1)) if old else b"{" + new + body[1:]
        yield body


async def read(known, body, path=CHAT, tenant="ann"):
    async def reader(json, stub):
        return read_request(json, path, stub=stub)

    return await known.read(tenant, APIS[path].family, APIS[path].list_name, body, reader)


@pytest.mark.parametrize("path", ITEMS)
@pytest.mark.parametrize("is_tight", [False, True])
async def test_a_chat_reads_the_same_with_and_without_what_is_known(path, is_tight, monkeypatch):
    monkeypatch.setattr(prefixes, "BLOCK_BYTES", 64)
    for module in (prefixes, bodies) * is_tight:
        monkeypatch.setattr(module, "MESSAGES_MAX", 22)
        monkeypatch.setattr(module, "CONTAINERS_MAX", 70)
        monkeypatch.setattr(module, "DIRECT_REQUEST_BYTES_MAX", 4000)
    known, rng, hits = KnownPrefixes(), Random(1), 0
    for body in (body for _ in range(CHATS) for body in bodies_of_a_chat(rng, path)):
        try:
            whole = read_request(body, path)
        except stoker.StokerError as error:
            with pytest.raises(type(error)) as raised:
                await read(known, body, path)
            assert str(raised.value) == str(error)
        else:
            request, was_known = await read(known, body, path)
            assert replace(request, outline=None, transcript=None) == whole
            if (quick := request.transcript) is not None:
                fresh = Transcript(whole.messages, seed_of("ann"))
                assert (quick.digests, quick.sizes) == (fresh.digests, fresh.sizes)
                assert quick.messages == whole.messages
            hits += was_known
    known.close()
    assert hits > CHATS * (2 if is_tight else 5)


def long_chat(name, turns=1):
    chat = [message("user", name * 40_000)] + [
        message("assistant", "a"),
        message("user", "b"),
    ] * turns
    return json.dumps({"model": "coder", "messages": chat}).encode()


async def test_a_prefix_is_known_only_to_its_tenant_and_its_api_and_only_for_a_while(
    monkeypatch, until
):
    monkeypatch.setattr(prefixes, "IDLE_S", 0.1)
    known = KnownPrefixes()
    asked = [(CHAT, "ann"), (CHAT, "bob"), (MESSAGES, "ann"), (CHAT, "ann")]
    assert [(await read(known, long_chat("a"), *each))[1] for each in asked] == [0, 0, 0, 1]
    await until(lambda: known.size == 0)


async def test_memory_is_bounded_and_a_flood_evicts_only_its_own_tenant(monkeypatch):
    monkeypatch.setattr(prefixes, "KEPT_BYTES_MAX", 300_000)
    known = KnownPrefixes()
    await read(known, long_chat("a"))
    before = known.size
    for turns in range(2, 20):
        await read(known, long_chat("a", turns))
    assert before <= known.size < 1.5 * before
    for name in "bcdefghijklmnopq":
        await read(known, long_chat(name), tenant="bob")
        assert known.size <= 300_000
    assert (await read(known, long_chat("a", 20)))[1]
    known.close()


@pytest.mark.parametrize("path", ITEMS)
async def test_the_engine_gets_the_whole_of_a_large_chat_that_its_host_knows(gateway, path):
    """The first request is large enough to be read in another process."""
    chat, name = [message("user", "é\n" * 300_000)], APIS[path].list_name
    async with mocked(said()) as mock, gateway(mock.url) as cluster:
        for turn in range(3):
            chat += [message("assistant", f"reply {turn}"), message("user", f"turn {turn}")]
            fields = {"model": "coder", name: chat}
            await cluster.client().post(path.removeprefix("/v1"), body=fields, cast_to=object)
            assert mock.chats[-1]["messages"] == chat
        counters = (host.stats().counters for host in cluster.hosts)
        assert sum(each.get("gateway_prefixes_known", 0) for each in counters) == 2
