"""What becomes of a tenant's salt on servers that lack salts, refuse them, or change."""

import asyncio

import pytest
from aiohttp import web

from stoker.control.executors import Completion
from stoker.protocol.outcomes import OutcomeStatus, Retry
from tests.engines.mock import HELLO, ask, engine_on, failure, said

DEFAULT = {"cache_salt": "a", "salt_optional": True}


def versioned(version):
    return {page: {"version": version} for page in ("/server_info", "/version")}


@pytest.mark.parametrize(("salt", "reads"), [({}, True), (DEFAULT, False)])
async def test_llamacpp_reads_no_cache_for_a_tenant_among_others(salt, reads):
    async with engine_on(kind="llamacpp") as (engine, mock):
        assert (await ask(engine, **salt)).status is OutcomeStatus.OK
        await ask(engine, warming=True, **salt)
    assert [chat["cache_prompt"] for chat in mock.chats] == [reads] * (1 + reads)
    assert mock.chats[0]["messages"] == [HELLO]


@pytest.mark.parametrize(
    ("version", "words"),
    [
        ("0.9.2", "Parameter 'cache_salt' is not supported with this instance of vLLM"),
        ("", "Unrecognized request argument supplied: cache_salt"),
    ],
)
async def test_a_server_that_refuses_salts_serves_only_tenants_that_may_share(version, words):
    async def answer(request):
        if "cache_salt" not in await request.json():
            return web.json_response(said())
        return web.json_response({"error": {"message": words}}, status=400)

    pages = versioned(version)
    async with engine_on(answer, kind="vllm", pages=pages) as (engine, mock):
        assert b"shared_cache" in (await ask(engine, **DEFAULT)).value
        assert all("cache_salt" in chat for chat in mock.chats)
    async with engine_on(answer, kind="vllm", pages=pages, shared_cache=True) as (engine, mock):
        for _ in range(2):
            result = await ask(engine, **DEFAULT)
            assert result.status is OutcomeStatus.OK and result.cache_shared
        assert len(mock.chats) == 3
        assert failure(await ask(engine, cache_salt="c")) == ("NoPrivateCache", Retry.NEVER)


async def test_a_refusal_that_quotes_the_request_is_not_about_its_salt():
    async def answer(request):
        return web.Response(status=400, text=f"bad temperature in {await request.text()}")

    async with engine_on(answer, kind="vllm", pages=versioned("1.0.1")) as (engine, _):
        assert failure(await ask(engine, cache_salt="c")) == ("BadRequest", Retry.NEVER)


@pytest.mark.parametrize("kind", ["vllm", "sglang"])
async def test_a_change_of_release_that_no_probe_sees_is_noticed(kind):
    async with engine_on(kind=kind, pages=versioned("1.0.1")) as (engine, mock):
        assert (await ask(engine, cache_salt="c")).status is OutcomeStatus.OK
        mock.pages |= versioned("0.4.9")
        assert failure(await ask(engine, cache_salt="c")) == ("NoPrivateCache", Retry.NEVER)
        mock.pages |= versioned("1.0.1")
        assert (await ask(engine, cache_salt="c")).status is OutcomeStatus.OK
    assert len(mock.chats) == 2


async def test_a_slow_version_page_takes_none_of_the_timeout():
    async def slow(request):
        await asyncio.sleep(1.2)
        return web.json_response({"version": "1.0.1"})

    async with engine_on(kind="sglang", pages=versioned("1.0.1")) as (engine, mock):
        mock.pages["/server_info"] = slow
        assert (await ask(engine, cache_salt="c", timeout_s=1)).status is OutcomeStatus.OK


def owned_by(owner):
    return {"/v1/models": {"data": [{"id": "p", "owned_by": owner}]}}


@pytest.mark.parametrize(
    ("owner", "fields"),
    [
        ("vllm", {"cache_salt": "a"}),
        ("sglang", {"cache_salt": "a"}),
        ("llamacpp", {"cache_prompt": False}),
        ("openai", {}),
        (["vllm"], {}),
    ],
)
async def test_the_default_adapter_parts_tenants_on_an_engine_that_names_itself(owner, fields):
    async with engine_on(pages=owned_by(owner), shared_cache=True) as (engine, mock):
        await ask(engine)
        assert (await ask(engine, **DEFAULT)).cache_shared  # Its release may ignore salts.
        assert failure(await ask(engine, cache_salt="c")) == ("NoPrivateCache", Retry.NEVER)
    alone, among_others = mock.chats
    assert among_others == alone | fields and not fields.keys() & alone.keys()


async def test_the_default_adapter_drops_a_salt_that_an_old_vllm_refuses():
    async def answer(request):
        if "cache_salt" not in await request.json():
            return web.json_response(said())
        words = "[{'loc': ('body', 'cache_salt'), 'msg': 'Extra inputs are not permitted'}]"
        return web.json_response({"object": "error", "message": words}, status=400)

    async with engine_on(answer, pages=owned_by("vllm"), shared_cache=True) as (engine, mock):
        for _ in range(2):
            assert (await ask(engine, **DEFAULT)).status is OutcomeStatus.OK
    assert ["cache_salt" in chat for chat in mock.chats] == [True, False, False]


@pytest.mark.parametrize(
    ("kind", "pages", "parts"),
    [
        ("", {}, False),
        ("openai", owned_by("openai") | versioned("0.36.0"), False),
        ("", owned_by("vllm"), False),
        ("", owned_by("vllm") | versioned("0.8.5"), False),
        ("", owned_by("vllm") | versioned("0.9.0"), True),
        ("", owned_by("sglang"), False),
        ("", owned_by("llamacpp"), True),
        ("llamacpp", {}, True),
        ("vllm", {}, False),
        ("vllm", versioned("0.8.5"), False),
        ("vllm", versioned("0.36.0"), True),
        ("sglang", versioned("0.5.10"), False),
        ("sglang", versioned("1.0.1"), True),
    ],
)
@pytest.mark.parametrize("shared", [False, True])
async def test_tenants_share_a_cache_only_if_the_operator_says_so(kind, pages, parts, shared):
    async with engine_on(kind=kind, pages=pages, shared_cache=shared) as (engine, mock):
        result = await ask(engine, **DEFAULT)
    if parts or shared:
        assert result.status is OutcomeStatus.OK
        assert shared or "cache_salt" in mock.chats[0] or not mock.chats[0]["cache_prompt"]
    else:
        assert failure(result) == ("NoPrivateCache", Retry.NEVER) and not mock.chats
        assert b"shared_cache = true" in result.value


@pytest.mark.parametrize("optional", [True, False])
@pytest.mark.parametrize(("version", "as_ids"), [("0.9.2", False), ("0.10.0", True)])
async def test_a_salted_slice_goes_as_ids_only_where_they_take_a_salt(version, as_ids, optional):
    pages = versioned(version) | {
        "/tokenize": {"count": 3, "tokens": [5, 6, 7]},
        "/v1/completions": {"usage": {"prompt_tokens": 2}},
    }
    async with engine_on(kind="vllm", pages=pages) as (engine, mock):
        prompt = Completion(
            "c", [b'{"content":"a"}'], b"{}", cache_salt="a", salt_optional=optional
        )
        await engine.prefill(prompt, 1, 2)
    assert ("/v1/completions" in dict(mock.posts)) is as_ids


@pytest.mark.parametrize(
    ("version", "weights", "sent"),
    [("0.10.1", "openai/gpt-oss-20b", 0), ("0.10.2", "openai/gpt-oss-20b", 1), ("0.10.1", "q", 1)],
)
async def test_a_vllm_that_drops_the_salt_for_its_model_gets_no_prompt(version, weights, sent):
    pages = versioned(version) | {"/v1/models": {"data": [{"id": "p", "root": weights}]}}
    async with engine_on(kind="vllm", pages=pages) as (engine, mock):
        await ask(engine, **DEFAULT)
    assert len(mock.chats) == sent


async def test_llamacpp_takes_a_second_tenant():
    async with engine_on(kind="llamacpp") as (_, mock):
        assert not mock.instance.one_tenant
