"""Any answer to a probe shows life, and what a probe fails to show earns no trust."""

from contextlib import aclosing

import pytest
from aiohttp import web

from stoker.config import InstanceConfig
from stoker.engines import open_engine
from stoker.engines.backoff import Backoff
from stoker.engines.failures import from_error
from stoker.protocol.outcomes import OutcomeStatus, Retry
from tests.engines.mock import ask, engine_on, failure, mocked, never, said

VERSION_PAGES = {"vllm": "/version", "sglang": "/server_info"}


@pytest.mark.parametrize("kind", VERSION_PAGES)
@pytest.mark.parametrize("status", [429, 500, 502, 503])
@pytest.mark.parametrize(("version", "served"), [("0.4.9", False), ("1.0.1", True)])
async def test_a_private_prompt_waits_until_the_version_is_read(kind, status, version, served):
    page = VERSION_PAGES[kind]
    async with engine_on(kind=kind, pages={page: (status, "try again")}) as (engine, mock):
        assert failure(await ask(engine, cache_salt="ab")) == ("NoPrivateCache", Retry.FREE)
        assert mock.instance and not mock.chats
        mock.pages[page] = {"version": version}
        await engine.describe()
        await ask(engine, cache_salt="ab")
    assert bool(mock.chats) is served


@pytest.mark.parametrize("kind", VERSION_PAGES)
async def test_a_server_that_hides_its_version_gets_no_private_prompt(kind):
    async with engine_on(kind=kind) as (engine, mock):
        assert failure(await ask(engine, cache_salt="ab")) == ("NoPrivateCache", Retry.NEVER)
    assert not mock.chats


@pytest.mark.parametrize("status", [403, 404, 429, 500, 503, 529])
@pytest.mark.parametrize("at_first", [False, True])
async def test_a_server_whose_list_of_models_is_busy_or_missing_is_up(status, at_first):
    pages = {"/v1/models": (status, "no")}
    async with engine_on(pages=pages if at_first else {}) as (engine, mock):
        mock.pages |= pages
        assert await engine.describe() and (await ask(engine)).status is OutcomeStatus.OK


@pytest.mark.parametrize("kind", ["openai", "vllm", "sglang", "llamacpp"])
@pytest.mark.parametrize("status", [404, 502, 503])
async def test_a_proxys_answer_for_pages_that_it_does_not_route_is_no_death(kind, status):
    pages = dict.fromkeys(("/health", "/version", "/props", "/server_info"), (status, "no route"))
    async with engine_on((500, "oops"), said(), kind=kind, pages=pages) as (engine, _):
        assert failure(await ask(engine)) == ("EngineError", Retry.COUNTED)
        assert await engine.describe() and (await ask(engine)).status is OutcomeStatus.OK


@pytest.mark.parametrize("refusal", [(500, "oops"), (400, "Background loop has errored already")])
async def test_a_vllm_that_is_dead_when_first_probed_is_down(refusal):
    pages = {"/health": (503, ""), "/version": {"version": "0.36.0"}}
    async with engine_on(refusal, kind="vllm", pages=pages) as (engine, mock):
        assert mock.instance is None and await engine.describe() is None


async def test_a_busy_health_page_alone_does_not_prove_that_requests_are_lost():
    async with engine_on((500, "oops"), kind="vllm") as (engine, mock):
        mock.pages["/health"] = (503, "")
        assert await engine.describe() is None and engine.answering
        await ask(engine)
        assert await engine.describe() is None and not engine.answering


@pytest.mark.parametrize(
    ("given", "api"),
    [
        ("/v1beta/openai/", "/v1beta/openai"),
        ("/api/paas/v4", "/api/paas/v4"),
        ("/v2/endpoint/openai", "/v2/endpoint/openai/v1"),
        ("/first", "/first/v1"),
        ("/first/v1", "/first/v1"),
        ("/bare/chat/completions", "/bare"),
    ],
)
async def test_an_api_is_found_under_any_path(given, api):
    pages = {f"{api}/models": {"data": []}, f"{api}/chat/completions": said()}
    async with mocked(pages=pages) as mock:
        engine = open_engine(InstanceConfig(name="m", pool="p", url=mock.url + given))
        engine.aclose = engine.close
        async with aclosing(engine):
            assert await engine.describe() and (await ask(engine)).status is OutcomeStatus.OK


async def test_a_server_with_no_such_api_fails_calls_with_its_words():
    async with engine_on((404, "no such page"), pages={"/v1/models": (404, "")}) as (engine, _):
        result = await ask(engine)
        assert failure(result) == ("EngineError", Retry.COUNTED) and b"no such page" in result.value


@pytest.mark.parametrize("kind", ["openai", "vllm", "sglang", "llamacpp"])
async def test_a_server_that_says_it_is_shutting_down_is_not_ready(kind):
    async with engine_on(kind=kind) as (engine, mock):
        for status in (200, 503, 200, 429):
            mock.pages["/health"] = (status, "")
            assert await engine.is_ready() is (status != 503)
    assert not mock.chats


@pytest.mark.parametrize(
    ("answer", "ready"), [(never, False), ((503, "no"), False), ((400, "no"), True), (said(), True)]
)
async def test_a_request_tells_a_server_that_warms_up_from_a_proxy(answer, ready, monkeypatch):
    async with engine_on(answer, kind="sglang", pages={"/health": (503, "")}) as (engine, _):
        if answer is never:
            monkeypatch.setattr("stoker.engines.probing.PROBE_TIMEOUT_S", 0.05)
        assert await engine.is_ready() is ready


async def test_requests_that_are_always_refused_hold_back_no_other():
    async with engine_on((503, "no")) as (engine, mock):
        for chat in "abcde" * 6:
            assert failure(await ask(engine, chat=chat)) == ("Overloaded", Retry.FREE)
        mock.answers = [said()]
        assert (await ask(engine, chat="another")).status is OutcomeStatus.OK


def test_others_come_first_after_a_wait_that_one_request_keeps_causing():
    backoff = Backoff()
    for now in range(8):
        backoff.refused("odd", "Overloaded", "", 1.0, now)
    assert [backoff.holds(chat, 10.0) for chat in ("odd", "another")] == [True, False]


@pytest.mark.parametrize(
    "labels",
    [{"code": "429"}, {"code": "rate_limit_exceeded"}, {"type": "overloaded_error"}],
)
def test_a_busy_server_is_recognised_inside_a_stream(labels):
    assert from_error(None, {"error": {"message": "later", **labels}}).retry is Retry.FREE


@pytest.mark.parametrize(
    ("status", "words", "kind", "retry"),
    [
        *((s, "The request took too long", "EngineError", Retry.COUNTED) for s in (408, 500, None)),
        (504, "the context length was exceeded", "EngineError", Retry.COUNTED),
        (500, "the context length was exceeded", "ContextTooLong", Retry.COUNTED),
        (400, "tool get_context_length has no schema", "BadRequest", Retry.NEVER),
        (400, "Background loop is not a valid role", "BadRequest", Retry.NEVER),
    ],
)
def test_words_alone_do_not_end_a_call_or_a_server(status, words, kind, retry):
    error = from_error(status, words)
    assert (error.kind, error.retry) == (kind, retry)


@pytest.mark.parametrize("busy", ["/version", "/metrics"])
async def test_busy_pages_do_not_change_how_a_server_is_described(busy):
    """A new description would make its controller give up the running requests."""
    metrics = 'vllm:cache_config_info{block_size="16",num_gpu_blocks="100"} 1.0\n'
    async with engine_on(kind="vllm", pages={"/metrics": metrics}) as (engine, mock):
        mock.pages["/health"] = (503, "")
        await engine.describe()
        mock.pages |= {"/health": "", busy: (503, "")}
        assert await engine.describe() == mock.instance and mock.instance.cache_tokens


def lose_server(mock, status):
    """Its proxy says the same of every path. Returns a function that brings it back."""
    before, gone = (mock.pages, mock.answers), (status, "no upstream")
    paths = [*mock.pages, *VERSION_PAGES.values(), "/get_server_info"]
    mock.pages, mock.answers = dict.fromkeys(paths, gone), [gone]
    return lambda: vars(mock).update(pages=before[0], answers=before[1])


@pytest.mark.parametrize("kind", ["openai", "vllm", "sglang", "llamacpp"])
@pytest.mark.parametrize("status", [403, 404, 500, 504, 521])
async def test_a_server_that_its_proxy_has_lost_is_down_until_it_is_back(kind, status):
    async with engine_on(kind=kind) as (engine, mock):
        bring_back = lose_server(mock, status)
        assert failure(await ask(engine)) == ("EngineDown", Retry.FREE)
        assert await engine.describe() is None
        bring_back()
        assert await engine.describe() and (await ask(engine)).status is OutcomeStatus.OK


@pytest.mark.parametrize("kind", VERSION_PAGES)
@pytest.mark.parametrize("status", [404, 503, 504])
async def test_a_private_prompt_waits_for_a_server_that_its_proxy_has_lost(kind, status):
    pages = {VERSION_PAGES[kind]: {"version": "1.0.1"}}
    async with engine_on(kind=kind, pages=pages) as (engine, mock):
        lose_server(mock, status)
        assert failure(await ask(engine, cache_salt="ab")) == ("EngineDown", Retry.FREE)


async def test_a_list_of_models_that_has_gone_for_good_keeps_no_server_down():
    async with engine_on((404, "no"), said()) as (engine, mock):
        mock.pages = {}
        await ask(engine)
        assert await engine.describe() and (await ask(engine)).status is OutcomeStatus.OK


@pytest.mark.parametrize("status", [404, 503, 504])
async def test_a_server_is_described_anew_after_any_outage(status):
    pages = {"/server_info": {"version": "1.0.1", "max_total_num_tokens": 100}}
    async with engine_on(kind="sglang", pages=pages) as (engine, mock):
        bring_back = lose_server(mock, status)
        assert await engine.describe() == mock.instance
        bring_back()
        mock.pages["/server_info"]["max_total_num_tokens"] = 200
        assert (await engine.describe()).cache_tokens == 200


@pytest.mark.parametrize("kind", ["openai", "vllm", "sglang", "llamacpp"])
async def test_a_limit_on_pages_outside_the_api_holds_no_call(kind):
    async def limited(request):
        return web.Response(status=429, headers={"Retry-After": "600"})

    pages = dict.fromkeys(("/health", "/version", "/props", "/server_info", "/metrics"), limited)
    async with engine_on(kind=kind, pages=pages) as (engine, _):
        assert (await ask(engine)).status is OutcomeStatus.OK


@pytest.mark.parametrize("status", [200, 401, 403, 503])
@pytest.mark.parametrize("listed", [{"data": []}, (502, "not up yet")])
async def test_the_api_is_found_whatever_a_proxy_says_of_other_paths(status, listed):
    root = "/v2/team/llm"
    pages = {f"{root}/{path}": (status, "<html>") for path in ("models", "chat/completions")}
    pages |= {f"{root}/v1/models": listed, f"{root}/v1/chat/completions": said()}
    async with mocked(pages=pages) as mock:
        engine = open_engine(InstanceConfig(name="m", pool="p", url=mock.url + root))
        engine.aclose = engine.close
        async with aclosing(engine):
            await engine.describe()
            assert (await ask(engine)).retry is not Retry.COUNTED
            mock.pages[f"{root}/v1/models"] = {"data": []}
            assert await engine.describe() and (await ask(engine)).status is OutcomeStatus.OK


OTHER_PAGES = ("/health", "/version", "/props", "/server_info", "/get_server_info", "/metrics")


@pytest.mark.parametrize("kind", ["openai", "vllm", "sglang", "llamacpp"])
@pytest.mark.parametrize("status", [401, 500, 502, 503])
@pytest.mark.parametrize("passed", [(), ("/v1/models",), ("/v1/models", "/version")])
async def test_a_proxy_that_guards_other_pages_shuts_no_one_out(kind, status, passed):
    served = {"/v1/models": {"data": []}, "/version": {"version": "0.36.0"}}
    pages = {p: served[p] if p in passed else (status, "no") for p in (*served, *OTHER_PAGES)}
    async with engine_on(kind=kind, pages=pages) as (engine, mock):
        assert mock.instance and await engine.describe() and await engine.describe()
    assert len(mock.chats) <= 1


@pytest.mark.parametrize("kind", ["openai", "vllm", "sglang", "llamacpp"])
async def test_a_key_that_requests_show_to_be_wrong_keeps_a_guarded_server_down(kind):
    refusal = (401, "bad key")
    pages = dict.fromkeys(("/v1/models", *OTHER_PAGES), refusal)
    async with engine_on(refusal, kind=kind, pages=pages) as (engine, mock):
        assert mock.instance is None
        mock.answers = [said()]
        assert await engine.describe()
        mock.answers = [refusal]
        await ask(engine)
        assert await engine.describe() is None


@pytest.mark.parametrize("status", [401, 429, 503])
@pytest.mark.parametrize(("api", "other"), [("", "/v1"), ("/v1", "")])
async def test_a_reply_settles_where_an_api_with_no_list_of_models_is(status, api, other):
    root, missed = "/v1beta/openai", []

    async def missing(request):
        missed.append(request)
        return web.Response(status=404)

    pages = {f"{root}{other}/models": (status, "no"), f"{root}{other}/chat/completions": missing}
    async with mocked(pages=pages | {f"{root}{api}/chat/completions": said()}) as mock:
        engine = open_engine(InstanceConfig(name="m", pool="p", url=mock.url + root))
        engine.aclose = engine.close
        async with aclosing(engine):
            for _ in range(4):
                assert await engine.describe() and (await ask(engine)).status is OutcomeStatus.OK
    assert len(missed) <= 2


@pytest.mark.parametrize(("rank", "held"), [(0, 2), (1, None)])
@pytest.mark.parametrize("first", [0, 1, 9], ids="the machine begins at rank {}".format)
async def test_another_ranks_work_is_no_sign_of_progress(rank, held, first, monkeypatch):
    async def metrics(request):
        made.append(1)
        counts = {"generation_tokens_total": (len(made), 0), "num_requests_running": (2, 3)}
        lines = (
            f'vllm:{name}{{engine="{first + n}"}} {of[n]}'
            for name, of in counts.items()
            for n in (0, 1)
        )
        return web.Response(text="\n".join(lines))

    made = []
    monkeypatch.setattr("stoker.engines.probing.PROGRESS_S", 0)
    async with engine_on(kind="vllm", pages={"/metrics": metrics}, rank=rank) as (engine, _):
        assert await engine.active_requests() == held


async def test_a_503_after_which_the_server_is_down_counts_as_a_crash():
    async with engine_on((503, "upstream connect error"), kind="vllm") as (engine, mock):
        assert (await ask(engine)).suspicion is None
        lose_server(mock, 503)
        assert (await ask(engine)).suspicion.crashes == 1
