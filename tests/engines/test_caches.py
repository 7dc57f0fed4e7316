"""What adapters tell the policy of their caches, and how they fill them."""

import json

import pytest
from hypothesis import given
from hypothesis import strategies as st

from stoker.control.chats import cut_text
from stoker.control.executors import Completion, TokenEngine
from stoker.engines.token_ids import TokenIds
from tests.engines.mock import HELLO, ask, engine_on

USAGE = {"prompt_tokens": 3, "prompt_tokens_details": {"cached_tokens": 2}}
IMAGE = {"role": "user", "content": [{"type": "image_url", "image_url": {"url": "data:,"}}]}
BOTH = pytest.mark.parametrize("kind", ["vllm", "sglang"])


def pages(version="1.0.1", ranks=1, **info):
    sizes = 'block_size="16",num_gpu_blocks="100"'
    lines = [f'vllm:cache_config_info{{engine="{n}",{sizes}}} 1.0\n' for n in range(ranks)]
    lines.append('vllm:kv_offload_config_info{cpu_kv_cache_size_tokens="3200"} 1.0\n')
    info |= {"max_total_num_tokens": 1600, "enable_hierarchical_cache": True, "dp_size": ranks}
    return {
        "/version": {"version": version},
        "/metrics": "".join(lines),
        "/server_info": {"version": version, **info},
        "/tokenize": {"count": 5, "tokens": [11, 2, 333, 4, 55]},
        "/v1/completions": {"usage": USAGE},
    }


def warming(message=HELLO, salt=""):
    options = b'{"tools":[1],"temperature":1,"max_tokens":1}'
    return Completion("chat", [json.dumps(message).encode()], options, 0, salt, warming=True)


@given(
    st.lists(st.integers(0, 200_000), min_size=1),
    st.lists(st.integers(1, 30)),
    st.sampled_from([",", ", "]),
)
def test_ids_are_cut_at_any_count_in_any_order(ids, counts, comma):
    page = json.dumps({"count": len(ids), "tokens": ids}, separators=(comma, ":"))
    kept = TokenIds(page.encode())
    assert [json.loads(bytes(kept.first(n))) for n in counts] == [ids[:n] for n in counts]


@pytest.mark.parametrize(("size", "contents"), [(3, ["é"]), (19, ["éé"]), (21, ["éé", "ab"])])
def test_text_is_cut_between_whole_characters(size, contents):
    messages = ['{"content": "éé"}'.encode(), b'{"content":"abcd"}', b'{"content":"more"}']
    assert [json.loads(each)["content"] for each in cut_text(messages, size)] == contents


@BOTH
async def test_a_prompt_is_tokenised_once_and_each_slice_has_its_salt(kind):
    async with engine_on(kind=kind, pages=pages()) as (engine, mock):
        results = [await engine.prefill(warming(salt="ab"), 7, tokens) for tokens in (2, 3)]
    (_, tokenize), *slices = mock.posts
    assert tokenize == {"model": "p", "tools": [1], "messages": [HELLO]}
    assert [(path, body["prompt"], body["cache_salt"]) for path, body in slices] == [
        ("/v1/completions", [11, 2], "ab"),
        ("/v1/completions", [11, 2, 333], "ab"),
    ]
    assert (results[1].timing.prompt_tokens, results[1].timing.cached_tokens) == (3, 2)


@BOTH
@pytest.mark.parametrize(
    ("served", "completion"),
    [
        (pages("0.5.1"), warming(salt="ab")),
        (pages(), warming(IMAGE)),
        (pages() | {"/tokenize": (404, "not found")}, warming()),
        (pages() | {"/tokenize": "<html>"}, warming()),
    ],
    ids=["drops salts", "an image", "no page", "a proxy's page"],
)
async def test_a_prompt_in_doubt_is_left_to_go_as_text(kind, served, completion):
    async with engine_on(kind=kind, pages=served) as (engine, mock):
        assert [await engine.prefill(completion, 7, 2) for _ in range(2)] == [None, None]
    assert [path for path, _ in mock.posts] in ([], ["/tokenize"])


async def test_a_hosted_api_shows_no_cache_and_takes_no_ids():
    async with engine_on(pages=pages()) as (engine, mock):
        assert not mock.instance.cache_tokens and not isinstance(engine, TokenEngine)


@BOTH
@pytest.mark.parametrize(("rank", "caches"), [(None, 4), (2, 1)])
async def test_a_chat_and_its_slices_stay_on_one_rank(kind, rank, caches):
    async with engine_on(kind=kind, pages=pages(ranks=4), rank=rank) as (engine, mock):

        def last_rank(body):
            return int(mock.headers[-1].get("X-data-parallel-rank") or body["routed_dp_rank"])

        await engine.prefill(warming(), 7, 2)
        ranks = [last_rank(mock.posts[-1][1])]
        for chat in ["chat", "chat", *"abcdefghijklmnop"]:
            await ask(engine, chat=chat)
            ranks.append(last_rank(mock.chats[-1]))
    assert len(set(ranks[:3])) == 1 and set(ranks) == ({2} if rank else {0, 1, 2, 3})
    instance = mock.instance
    assert (instance.cache_tokens, instance.host_cache_tokens) == (caches * 1600, caches * 3200)


@pytest.mark.parametrize(("reports", "cached"), [(True, 0), (False, -1)])
async def test_sglang_s_silence_is_a_miss_only_if_it_reports_hits(reports, cached):
    async with engine_on(kind="sglang", pages=pages(enable_cache_report=reports)) as (engine, _):
        assert (await ask(engine)).timing.cached_tokens == cached


async def test_priorities_are_never_so_far_apart_that_sglang_pre_empts():
    served = pages(enable_priority_scheduling=True, priority_scheduling_preemption_threshold=5)
    async with engine_on(kind="sglang", pages=served) as (engine, mock):
        for priority in (-9, 3, 10**12):
            await ask(engine, priority=priority)
    assert [chat["priority"] for chat in mock.chats] == [0, -3, -5]
