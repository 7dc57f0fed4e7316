import pytest

from tests.engines.mock import DONE, delta, either, mocked, said, streamed
from tests.gateway.clients import CLIENTS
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
