"""Open bugs of the gateway."""

import pytest

from stoker.host.serving.homes import Homes, Keys
from stoker.protocol.direct import DirectCall, Home
from stoker.protocol.transcript import Transcript
from tests.gateway.test_apis import RESPONSES
from tests.gateway.test_exactness import answer, events


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LangChain reads only summaries")
def test_streamed_reasoning_comes_as_a_summary_too():
    sent = events(RESPONSES, answer(content="a", reasoning_content="hm"))
    assert "response.reasoning_summary_text.delta" in [each["type"] for each in sent]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only replies mark earlier requests")
def test_a_conversation_that_leaves_out_replies_keeps_its_server():
    def request(*messages):
        call, transcript = DirectCall("t", "", "", "m", messages, b"{}", [], 0, None), Transcript()
        transcript.extend(list(messages))
        return call, Keys(call, transcript)

    homes, home = Homes(), Home(1, "server", 0.0)
    homes.settle("t", request(b"{}")[1], home)
    assert homes.claim(*request(b"{}", b"{}"))[0] == home
