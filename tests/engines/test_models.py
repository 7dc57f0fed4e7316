"""No reply of a model other than the pool's is committed."""

import asyncio
from time import monotonic

import pytest
from aiohttp import web

from stoker.engines import probing
from stoker.protocol.outcomes import OutcomeStatus, Retry
from tests.engines.mock import DONE, ask, delta, engine_on, failure, never, said, streamed


def listing(owner, *ids, adapters=()):
    cards = [{"id": id} for id in ids] + [{"id": id, "parent": ids[0]} for id in adapters]
    return {"/v1/models": {"data": [card | {"owned_by": owner} for card in cards]}}


def by_name(*known):
    async def answer(request):
        if (await request.json())["model"] in known:
            return web.json_response(said())
        return web.json_response({"error": {"message": "no such model"}}, status=404)

    return answer


@pytest.mark.parametrize("named", [True, False])
@pytest.mark.parametrize(
    ("kind", "first"), [("sglang", "p"), ("llamacpp", "p"), ("llamacpp", "a.gguf")]
)
async def test_another_model_at_the_address_is_noticed_with_no_probe(kind, first, named):
    async with engine_on(kind=kind * named, pages=listing(kind, first)) as (engine, mock):
        assert (await ask(engine)).status is OutcomeStatus.OK
        mock.pages |= listing(kind, "tiny")
        assert failure(await ask(engine)) == ("EngineDown", Retry.FREE)
        asked = len(mock.chats)
        for _ in range(2):
            assert await engine.describe() is None and not engine.answering
        assert f"it serves 'tiny', and not {first!r}" in engine.trouble(0)
        assert len(mock.chats) == asked
        mock.pages |= listing(kind, first)
        assert await engine.describe()
        assert (await ask(engine)).status is OutcomeStatus.OK


@pytest.mark.parametrize(
    ("kind", "model", "sent"),
    [
        ("sglang", "base", "base"),
        ("sglang", "base:sql", "base:sql"),
        ("sglang", "sql", "base:sql"),
        ("sglang", "other:sql", None),
        ("sglang", "base:poems", None),
        ("sglang", "", None),
        ("llamacpp", "base", "base"),
        ("llamacpp", "other", None),
        ("llamacpp", "", "p"),
        ("vllm", "sql", "sql"),
        ("openai", "an-alias", "an-alias"),
    ],
)
async def test_a_server_that_takes_any_name_must_list_the_model(kind, model, sent):
    pages = listing(kind, "base", adapters=["sql"])
    async with engine_on(kind=kind, pages=pages, model=model) as (engine, mock):
        assert bool(mock.instance) == bool(sent)
        if sent:
            await ask(engine)
            assert [chat["model"] for chat in mock.chats] == [sent]
        else:
            assert "set `model`" in engine.trouble(0)


@pytest.mark.parametrize(
    ("before", "after", "answer", "serves", "requests"),
    [
        (["p-0513"], ["p-0513", "p-0806"], by_name("p"), True, 0),
        (["p-0513"], ["p-0806"], by_name("p"), True, 3),
        (["p"], ["p-0806"], by_name("p"), True, 3),
        (["p"], [], by_name("p"), True, 3),
        (["p"], [], by_name(), False, 2),
        (["base", "p"], ["base"], by_name("base"), False, 2),
        (["p"], ["tiny"], said(), False, 1),
        (["large"], ["tiny"], said(), False, 1),
    ],
)
async def test_a_server_whose_list_loses_a_model_must_show_that_it_goes_by_names(
    before, after, answer, serves, requests
):
    async with engine_on(answer, pages=listing("someone", *before)) as (engine, mock):
        mock.pages |= listing("someone", *after)
        for _ in range(2):
            assert bool(await engine.describe()) == serves
    assert len(mock.chats) == requests


@pytest.mark.parametrize("kind", ["sglang", "llamacpp", "openai"])
@pytest.mark.parametrize("status", [400, 401, 403])
@pytest.mark.parametrize("refusals", [1, 2])
async def test_a_spell_of_refusing_everything_proves_no_model(kind, status, refusals):
    spell = []

    async def answer(request):
        if spell:
            return web.json_response({"error": {"message": "refused"}}, status=spell.pop())
        return web.json_response(said())

    async with engine_on(answer, kind=kind, pages=listing(kind, "p")) as (engine, mock):
        mock.pages |= listing(kind, "tiny")
        spell += [status] * refusals
        for _ in range(2):
            assert await engine.describe() is None
        assert "it serves 'tiny', and not 'p'" in engine.trouble(0)


@pytest.mark.parametrize(("kind", "owner"), [("sglang", "sglang"), ("openai", "local")])
@pytest.mark.parametrize("page", [(503, "later"), (404, "no route"), None])
async def test_a_reply_is_not_committed_until_the_list_confirms_it(kind, owner, page, monkeypatch):
    async with engine_on(kind=kind, pages=listing(owner, "p")) as (engine, mock):
        mock.pages |= {"/v1/models": page} if page else listing(owner, "tiny")
        with monkeypatch.context() as patch:
            patch.setattr(probing, "HOLD_S", 0.2, raising=False)
            assert failure(await ask(engine)) == ("EngineDown", Retry.FREE)
        assert await engine.describe() is None
        mock.pages |= listing(owner, "p")
        assert await engine.describe() and (await ask(engine)).status is OutcomeStatus.OK


async def test_a_reply_to_an_adapters_bare_name_is_not_committed():
    async with engine_on(kind="sglang", model="sql") as (engine, mock):
        mock.pages |= listing("sglang", "base", adapters=["sql"])
        assert failure(await ask(engine)) == ("EngineDown", Retry.FREE)
        assert (await ask(engine)).status is OutcomeStatus.OK
    assert [chat["model"] for chat in mock.chats] == ["sql", "base:sql"]


@pytest.mark.parametrize("at_first", [["p"], []])
async def test_a_vllm_that_lacks_the_adapter_is_down_until_it_has_it(at_first):
    pages = listing("vllm", "base", adapters=at_first)
    async with engine_on(by_name("base"), kind="vllm", pages=pages) as (engine, mock):
        mock.pages |= listing("vllm", "base")
        assert await engine.describe() is None
        assert "it serves 'base', and not 'p'" in engine.trouble(0)
        mock.pages |= listing("vllm", "base", adapters=["p"])
        assert await engine.describe()


@pytest.mark.parametrize("kind", ["", "vllm", "sglang", "llamacpp"])
@pytest.mark.parametrize("status", [500, 502, 503, 504])
async def test_a_server_that_has_told_nothing_is_down(kind, status):
    pages = dict.fromkeys(("/v1/models", "/health", "/version"), loading := (status, "loading"))
    async with engine_on(loading, kind=kind, pages=pages) as (engine, mock):
        assert mock.instance is None and "loading" in engine.trouble(0)


async def test_a_new_context_and_release_are_noticed_with_no_outage(monkeypatch):
    def pages(version, tokens):
        base = {"id": "base", "owned_by": "vllm", "max_model_len": tokens}
        models = [base, {"id": "p", "parent": "base"}]
        return {"/v1/models": {"data": models}, "/version": {"version": version}}

    monkeypatch.setattr(probing, "VERSION_S", 0, raising=False)
    async with engine_on(kind="vllm", pages=pages("0.36.0", 8192)) as (engine, mock):
        assert mock.instance.context_tokens == 8192 and not mock.instance.one_tenant
        mock.pages |= pages("0.36.0", 131072)
        assert (await engine.describe()).context_tokens == 131072
        mock.pages |= pages("0.8.5", 131072)
        assert (await engine.describe()).one_tenant


async def test_memory_shortens_the_context_that_sglang_lists():
    pages = {
        "/v1/models": {"data": [{"id": "p", "max_model_len": 131072}]},
        "/server_info": {"version": "1.0.1", "max_total_num_tokens": 8192},
    }
    async with engine_on(kind="sglang", pages=pages) as (_, mock):
        assert mock.instance.context_tokens == 8192


@pytest.mark.parametrize("number", [-1, 2**64, 10**400], ids=["negative", "huge", "no float"])
@pytest.mark.parametrize("kind", ["openai", "vllm", "sglang", "llamacpp"])
async def test_a_size_that_no_server_has_is_unknown(kind, number):
    sizes = dict.fromkeys(("max_total_num_tokens", "page_size", "dp_size"), number)
    pages = {
        "/v1/models": {"data": [{"id": "p", "max_model_len": number}]},
        "/server_info": sizes | {"enable_hierarchical_cache": True, "hicache_ratio": 1e308},
        "/props": {"total_slots": 1, "default_generation_settings": {"n_ctx": number}},
        "/metrics": f'vllm:cache_config_info{{block_size="{number}",num_gpu_blocks="1"}} 1',
    }
    async with engine_on(kind=kind, pages=pages) as (_, mock):
        it = mock.instance
        assert it.context_tokens == it.cache_tokens == it.host_cache_tokens == 0
        assert it.block_tokens == (1 if kind == "llamacpp" else 0)


async def test_a_reply_outwaits_a_list_that_queues_behind_chats(monkeypatch):
    async with engine_on(pages=listing("local", "p")) as (engine, mock):
        monkeypatch.setattr(probing, "HOLD_S", 0.05)
        monkeypatch.setattr(probing, "PROBE_TIMEOUT_S", 0.1)
        mock.pages["/v1/models"] = never
        asking = ask(engine)
        await asyncio.sleep(0.3)
        assert not asking.done()
        mock.pages |= listing("local", "p")
        assert (await asking).status is OutcomeStatus.OK and len(mock.chats) == 1


@pytest.mark.parametrize("status", [403, 429])
async def test_a_server_that_withholds_its_list_serves_while_its_replies_keep_their_name(
    status, monkeypatch
):
    monkeypatch.setattr(probing, "HOLD_S", 0.1)
    async with engine_on(said() | {"model": "p-1"}, pages=listing("local", "p")) as (engine, mock):
        await ask(engine)
        mock.pages["/v1/models"] = (status, "not now")
        assert await engine.describe() and (await ask(engine)).status is OutcomeStatus.OK
        mock.answers = [said() | {"model": "tiny"}]
        assert failure(await ask(engine)) == ("EngineDown", Retry.FREE)


@pytest.mark.parametrize("kind", ["sglang", "llamacpp"])
async def test_a_reply_that_names_another_model_is_not_committed(kind):
    answers = [said() | {"model": name} for name in ("tiny", "p", "upstream")]
    async with engine_on(*answers, kind=kind, pages=listing(kind, "p")) as (engine, mock):
        assert failure(await ask(engine)) == ("EngineDown", Retry.FREE)
        assert (await ask(engine)).status is OutcomeStatus.OK
        mock.pages |= listing("a proxy that renames", "p")
        assert (await ask(engine)).status is OutcomeStatus.OK


async def test_a_server_that_replies_during_a_slow_probe_is_not_taken_for_paused(monkeypatch):
    async with engine_on(pages=listing("local", "p")) as (engine, mock):
        monkeypatch.setattr(probing, "PROBE_TIMEOUT_S", 1.5)
        mock.pages["/v1/models"] = never
        asking = ask(engine)
        assert await engine.describe() == mock.instance
        assert await engine.describe() is None and engine.unresponsive
        assert asking.cancel()


@pytest.mark.parametrize("status", [403, 429])
@pytest.mark.parametrize("echoes", [False, True])
async def test_a_server_that_takes_any_name_may_not_withhold_its_list(status, echoes, monkeypatch):
    async def answer(request):
        return web.json_response(said() | {"model": (await request.json())["model"] * echoes})

    monkeypatch.setattr(probing, "HOLD_S", 0.02)
    async with engine_on(answer, pages=listing("local", "p")) as (engine, mock):
        await ask(engine)
        mock.pages["/v1/models"] = (status, "not now")
        assert failure(await ask(engine)) == ("EngineDown", Retry.FREE)
        assert await engine.describe() is None and "list of models" in engine.trouble(0)
        mock.pages |= listing("local", "p")
        assert await engine.describe() and (await ask(engine)).status is OutcomeStatus.OK


@pytest.mark.parametrize("status", [403, 429])
async def test_a_server_that_chooses_by_name_may_withhold_its_list(status):
    async with engine_on(by_name("p"), pages=listing("local", "p")) as (engine, mock):
        mock.pages["/v1/models"] = (status, "not now")
        assert (await ask(engine)).status is OutcomeStatus.OK and await engine.describe()


@pytest.mark.parametrize("coarse", [False, True], ids=["a fine clock", "a coarse clock"])
@pytest.mark.parametrize("owner", ["local", "sglang"])
async def test_a_list_that_was_read_during_a_stream_vouches_for_it(owner, coarse, monkeypatch):
    async def last_list(request):
        mock.pages["/v1/models"] = (503, "shutting down")
        draining.set()
        return web.json_response(listing(owner, "p")["/v1/models"])

    monkeypatch.setattr(probing, "HOLD_S", 0.1)
    if coarse:
        monkeypatch.setattr(asyncio.get_running_loop(), "time", lambda: monotonic() // 0.05 * 0.05)
    draining = asyncio.Event()
    answer = streamed(delta(content="a"), draining, delta("stop", content="b"), DONE)
    async with engine_on(answer, pages=listing(owner, "p")) as (engine, mock):
        mock.pages["/v1/models"] = last_list
        result = await asyncio.wait_for(ask(engine, on_text=[].append), 10)
        assert result.status is OutcomeStatus.OK
        assert failure(await ask(engine, on_text=[].append)) == ("EngineDown", Retry.FREE)


async def test_a_stream_that_is_vouched_for_does_not_wait_behind_a_reply_that_is_not():
    async def list_once(request):
        mock.pages["/v1/models"] = refuse
        listed.set()
        return web.json_response(listing("sglang", "p")["/v1/models"])

    async def refuse(request):
        held.set()
        return web.Response(status=503)

    listed, held = asyncio.Event(), asyncio.Event()
    answer = streamed(delta(content="a"), held, delta("stop", content="b"), DONE)
    async with engine_on(answer, said(), pages=listing("sglang", "p")) as (engine, mock):
        mock.pages["/v1/models"] = list_once
        stream = ask(engine, on_text=[].append)
        await listed.wait()
        whole = ask(engine)
        assert (await stream).status is OutcomeStatus.OK and not whole.done()
        whole.cancel()
