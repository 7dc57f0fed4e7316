"""Servers that turn requests away, run out of credit, or have died behind their HTTP front."""

import asyncio
import json
from itertools import count

import pytest
from aiohttp import web

from stoker.engines import probing
from stoker.engines.backoff import WAIT_MAX_S, Backoff, retry_after_s
from stoker.engines.failures import from_status
from stoker.protocol.outcomes import OutcomeStatus, Retry
from tests.engines.mock import DONE, ask, engine_on, failure, never, said, streamed


def error(message, **more):
    return {"error": {"message": message, **more}}


def kind_of(status, body):
    return from_status(status, json.dumps(body).encode()).kind


@pytest.mark.parametrize(
    "body",
    [
        error("prompt is too long: 213462 tokens > 200000 maximum"),
        error("input length and `max_tokens` exceed context limit: 198000 + 8192 > 200000"),
        error("Input is too long for requested model."),
        error("Your input exceeds the context window of this model."),
        error("Input tokens exceed the configured limit of 272000 tokens."),
        [error("The input token count (1196265) exceeds the maximum number of tokens allowed")],
        {"error": "This model's maximum prompt length is 131072 but the request contains 537812"},
        error("Please reduce the length of the messages or completion."),
        error("prompt token count of 130000 exceeds the limit of 128000"),
        error("Your request exceeded model token limit: 262144"),
        error("Range of input length should be [1, 30720]"),
        {"error": "Input validation error: `inputs` tokens + `max_new_tokens` must be <= 4096"},
        {"message": "too many tokens: total number of tokens in the prompt cannot exceed 4081"},
        error("Provider returned error", metadata={"raw": "prompt is too long"}),
        error("Sorry.", code="context_length_exceeded"),
    ],
)
@pytest.mark.parametrize("status", [400, 422, None])
def test_each_providers_context_overflow_is_recognised(body, status):
    assert kind_of(status, body) == "ContextTooLong"


GEMINI = "You exceeded your current quota, please check your plan and billing details."


@pytest.mark.parametrize(
    ("status", "body", "kind"),
    [
        (429, error("no", code="insufficient_quota"), "QuotaSpent"),
        (429, error(GEMINI), "QuotaSpent"),
        (402, error("Insufficient Balance"), "QuotaSpent"),
        (400, error("Your credit balance is too low to access the API."), "QuotaSpent"),
        (403, error("Your team has used all available credits."), "QuotaSpent"),
        (429, [error(GEMINI, details=[{"retryDelay": "58s"}])], "Overloaded"),
        (429, error("Too many tokens, please wait before trying again."), "Overloaded"),
        (400, error("invalid value: 'I have no credit balance'"), "BadRequest"),
        (400, error("Invalid 'tools[0].function.name': string too long."), "BadRequest"),
    ],
)
def test_a_spent_quota_is_told_from_a_passing_limit(status, body, kind):
    assert kind_of(status, body) == kind


@pytest.mark.parametrize(
    ("headers", "wait_s"),
    [
        ({"retry-after": "10"}, 10),
        ({"retry-after": "2", "retry-after-ms": "1500"}, 1.5),
        ({"retry-after": "Fri, 01 Jan 1999 00:01:00 GMT", "date": "Fri Jan  1 00:00:00 1999"}, 60),
        ({"retry-after": "Fri, 01 Jan 1999 00:01:00 GMT"}, 0),
        *(({"retry-after": bad}, None) for bad in ("", "soon", "-1", "nan", "inf", "é")),
    ],
)
def test_retry_after_is_read_in_each_form(headers, wait_s):
    assert retry_after_s({k.encode(): v.encode() for k, v in headers.items()}) == wait_s


@pytest.mark.parametrize("status", [429, 503])
async def test_a_server_that_asks_for_time_gets_no_request_until_then(status):
    async def refuse(request):
        return web.json_response(error("slow down"), status=status, headers={"Retry-After": "900"})

    async with engine_on(refuse, said()) as (engine, mock):
        assert {failure(await ask(engine)) for _ in range(5)} == {("Overloaded", Retry.FREE)}
        asked = len(mock.headers)
        assert await engine.shows_work() and await engine.describe()
        assert (len(mock.chats), len(mock.headers)) == (1, asked)
        now = asyncio.get_running_loop().time()
        assert engine.shunned(now + 600) and not engine.shunned(now + 901)
        assert "slow down" in engine.trouble(now)
        engine.backoff.until_s = now
        assert (await ask(engine, chat="another")).status is OutcomeStatus.OK
        assert not (engine.trouble(now) or engine.shunned(now))


async def test_a_server_that_limits_the_rate_of_probes_is_up():
    async with engine_on(pages={"/v1/models": (429, "slow down")}) as (engine, _):
        assert await engine.describe()


async def test_a_server_that_keeps_aborting_is_reported():
    async with engine_on(said("hal", "abort")) as (engine, _):
        for _ in range(3):
            await ask(engine)
        assert "'abort'" in engine.trouble(engine.backoff.shunned_until_s)


def test_waits_are_bounded_and_a_late_reply_does_not_end_one():
    backoff = Backoff()
    backoff.refused("a", "Overloaded", "", 1e9, 0.0)
    backoff.answered("b", 1.0)
    assert backoff.until_s == backoff.shunned_until_s == WAIT_MAX_S


def test_refusals_that_name_no_time_are_spaced_ever_wider():
    backoff, now, waits = Backoff(), 0.0, []
    for _ in range(8):
        backoff.refused("a", "Overloaded", "", None, now)
        waits.append(next(n / 4 for n in count() if not backoff.holds("a", now + n / 4)))
        now += waits[-1]
    assert waits == [0, 0, 0.25, 0.5, 1, 2, 4, 4]


async def test_a_spent_quota_shows_the_servers_words_until_it_has_credit():
    async with engine_on((429, error("top up", type="insufficient_quota")), said()) as (engine, _):
        result = await ask(engine)
        assert failure(result) == ("QuotaSpent", Retry.COUNTED) and b"top up" in result.value
        assert (await ask(engine)).status is OutcomeStatus.OK


@pytest.mark.parametrize("kind", ["vllm", "openai"])
@pytest.mark.parametrize(
    "answer", [(500, error("The server had an error")), streamed(error("oops", code=400), DONE)]
)
async def test_a_dead_vllm_is_down_whatever_its_words(kind, answer):
    async with engine_on(answer, kind=kind) as (engine, mock):
        assert failure(await ask(engine, on_text=len))[1] is not Retry.FREE
        mock.pages["/health"] = (503, "")
        assert failure(await ask(engine, on_text=len)) == ("EngineDown", Retry.FREE)
        assert await engine.describe() is None
        mock.pages["/health"] = {}
        assert await engine.describe()


@pytest.mark.parametrize("start", [2**31, -(2**31) - 9, 10**12])
async def test_priorities_fit_32_bits_and_keep_their_order(start):
    async with engine_on(kind="vllm") as (engine, mock):
        for priority in (start, start + 1):
            await ask(engine, priority=priority)
    first, second = (chat["priority"] for chat in mock.chats)
    assert -(2**31) <= first < second < 2**31


def moving(name):
    numbers = count()

    async def page(request):
        return web.Response(text=f"vllm:{name} {next(numbers)}\n")

    return page


@pytest.mark.parametrize(
    ("kind", "pages", "works"),
    [
        ("vllm", {"/metrics": moving("generation_tokens_total")}, True),
        ("vllm", {"/metrics": moving("kv_cache_usage_perc")}, True),
        ("sglang", {"/health_generate": ""}, True),
        ("sglang", {"/health_generate": (503, "")}, False),
        ("llamacpp", {"/slots": []}, True),
    ],
)
async def test_an_engines_own_sign_of_work_costs_no_token(kind, pages, works, monkeypatch):
    monkeypatch.setattr(probing, "PROGRESS_S", 0.0)
    async with engine_on(kind=kind, pages=pages) as (engine, mock):
        assert await engine.shows_work() is works and not mock.chats


@pytest.mark.parametrize(
    ("kind", "pages"),
    [
        ("openai", {}),
        ("vllm", {"/metrics": "vllm:generation_tokens_total 7.0\n"}),
        ("vllm", {"/metrics": ""}),
        ("sglang", {}),
        ("llamacpp", {"/slots": (501, "started with --no-slots")}),
    ],
)
async def test_any_other_server_must_answer_a_request_for_a_token(kind, pages, monkeypatch, until):
    monkeypatch.setattr(probing, "PROGRESS_S", 0.0)
    async with engine_on(never, said(), (400, "no"), kind=kind, pages=pages) as (engine, mock):
        hung = asyncio.create_task(engine.shows_work())
        await until(lambda: mock.chats)
        assert [await engine.shows_work() for _ in range(2)] == [True, True]
        assert not hung.done() and mock.chats[0]["max_tokens"] == 1
        hung.cancel()


ACTIVITY = {
    "vllm": (
        "/metrics",
        'vllm:generation_tokens_total{engine="0"} %d\n'
        'vllm:num_requests_running{engine="0"} 1.0\n'
        'vllm:num_requests_waiting{engine="0"} 1.0\n'
        'vllm:num_requests_waiting_by_reason{engine="0"} 1.0\n',
    ),
    "sglang": (
        "/v1/loads",
        '{"loads": [{"num_running_reqs": 1, "num_waiting_reqs": 1, "num_used_tokens": %d}]}',
    ),
    "sglang 0.5": (
        "/get_load",
        '[{"num_reqs": 1, "num_tokens": %d}, {"num_reqs": 1, "num_tokens": 5}]',
    ),
    "llamacpp": (
        "/slots",
        '[{"is_processing": true, "n_decoded": %d}, {"is_processing": true}, {"id": 2}]',
    ),
}


@pytest.mark.parametrize("kind", ACTIVITY)
async def test_an_engine_counts_its_requests_only_while_it_makes_progress(kind, monkeypatch):
    monkeypatch.setattr(probing, "PROGRESS_S", 0.0)
    (path, text), numbers = ACTIVITY[kind], iter([1, 2, 2, 2])

    async def page(request):
        return web.Response(text=text % next(numbers))

    async with engine_on(kind=kind.split()[0]) as (engine, mock):
        assert await engine.active_requests() is None
        mock.pages[path] = page
        assert [await engine.active_requests() for _ in range(2)] == [2, None]


@pytest.mark.parametrize("kind", ["openai", "vllm"])
@pytest.mark.parametrize(("health", "crashes"), [(502, 1), (200, 0), (404, 0)])
async def test_a_crash_behind_a_proxy_is_counted_and_a_passing_502_is_not(kind, health, crashes):
    async with engine_on((502, "Bad Gateway"), kind=kind) as (engine, mock):
        mock.pages["/health"] = (health, "")
        result = await ask(engine)
    assert result.retry is Retry.FREE
    assert (result.suspicion.crashes if result.suspicion else 0) == crashes
