import pytest

from tests.engines.mock import DONE, delta, either, mocked, said, streamed
from tests.gateway.clients import CLIENTS, by_langgraph
from tests.gateway.test_apis import calling
from tests.gateway.test_gateway import CALL


@pytest.mark.parametrize("client", CLIENTS)
async def test_a_real_client_finishes_a_task_with_a_tool(gateway, client):
    def add(a: int, b: int) -> str:
        """Add two numbers."""
        return f"sum {a + b}"

    pieces = delta(reasoning_content="hm"), calling(0, '{"a":2,', name="add"), calling(0, '"b":3}')
    whole = said(None, "tool_calls", reasoning_content="hm", tool_calls=[CALL | {"id": "c0"}])
    first = either(streamed(*pieces, delta("tool_calls"), DONE), whole)
    async with mocked(*[first, said("It is 5.")] * 2) as mock, gateway(mock.url) as cluster:
        url = str(cluster.client().base_url).removesuffix("/v1/")
        for stream in (False, True):
            assert await client(url, "coder", "2 + 3?", add, stream) == "It is 5."
            *before, asked, told = mock.chats[-1]["messages"]
            assert before == mock.chats[-2]["messages"]
            assert (asked["tool_calls"][0]["id"], told["tool_call_id"]) == ("c0", "c0")
            assert (told["content"], mock.chats[-1]["stream"]) == ("sum 5", stream)


@pytest.mark.parametrize("thought", [{}, {"reasoning": "hm"}], ids=["signed", "also thought"])
@pytest.mark.parametrize("client", [each for each in CLIENTS if each is not by_langgraph])
async def test_reasoning_and_signatures_go_back_as_they_came(gateway, client, thought):
    """Over chat completions, LangChain itself drops what OpenAI does not send."""

    def add(a: int, b: int) -> str:
        """Add two numbers."""
        return f"sum {a + b}"

    call = CALL | {"extra_content": {"google": {"thought_signature": "c2ln"}}}
    pieces = delta(**thought), delta(tool_calls=[call | {"index": 0}]), delta("tool_calls"), DONE
    first = either(streamed(*pieces), said(None, "tool_calls", tool_calls=[call], **thought))
    async with mocked(*[first, said("It is 5.")] * 2) as mock, gateway(mock.url) as cluster:
        url = str(cluster.client().base_url).removesuffix("/v1/")
        for stream in (False, True):
            await client(url, "coder", "2 + 3?", add, stream)
            back = mock.chats[-1]["messages"][-2]
            assert back["tool_calls"][0]["extra_content"] == call["extra_content"]
            assert {name: back[name] for name in back if "reasoning" in name} == thought


async def test_langchain_s_older_output_joins_two_seals_and_both_are_read(gateway):
    def add(a: int, b: int) -> str:
        """Add two numbers."""
        return f"sum {a + b}"

    call = CALL | {"extra_content": {"google": {"thought_signature": "c2ln"}}}
    pieces = delta(reasoning="hm"), delta(tool_calls=[call | {"index": 0}]), delta("tool_calls")
    whole = said(None, "tool_calls", tool_calls=[call], reasoning="hm")
    first, options = either(streamed(*pieces, DONE), whole), {"output_version": "v0"}
    async with mocked(first, said("It is 5.")) as mock, gateway(mock.url) as cluster:
        url = str(cluster.client().base_url).removesuffix("/v1/")
        await by_langgraph(url, "coder", "2 + 3?", add, True, use_responses_api=True, **options)
        back = mock.chats[-1]["messages"][-2]
        assert back["tool_calls"][0]["extra_content"] == call["extra_content"]
        assert back["reasoning"] == "hm"
