"""The response models of the openai and mcp packages need no wrapping."""

import httpx
import mcp.types
import openai.types
import pydantic
import pytest
from openai.types import chat, responses

from stoker.errors import BadRequest
from stoker.workflow.encoding.shapes import why_unusable
from tests.workflow.doors import BETWEEN, CLIENTS, INSIDE, as_an_event, structure

CALL = {"id": "c", "type": "function", "function": {"name": "look", "arguments": "{}"}}
COMPLETION = {
    "id": "1",
    "object": "chat.completion",
    "created": 1,
    "model": "m",
    "prompt_logprobs": None,
    "usage": {"prompt_tokens": 1, "completion_tokens": 2, "total_tokens": 3},
    "choices": [
        {
            "index": 0,
            "finish_reason": "stop",
            "message": {"role": "assistant", "tool_calls": [CALL]},
        }
    ],
}
TEXT = {"type": "output_text", "text": "hi", "annotations": []}
RESPONSE = {
    "id": "1",
    "object": "response",
    "created_at": 1,
    "model": "m",
    "parallel_tool_calls": True,
    "tool_choice": "auto",
    "tools": [],
    "output": [
        {
            "type": "message",
            "id": "m",
            "role": "assistant",
            "status": "completed",
            "content": [TEXT],
        },
        {"type": "function_call", "call_id": "c", "name": "look", "arguments": "{}"},
    ],
}
CONTENT = [{"type": "text", "text": "hi"}, {"type": "image", "data": "aGk=", "mimeType": "a/b"}]


@pytest.mark.parametrize("module", [openai.types, chat, responses, mcp.types])
def test_every_model_may_be_an_annotation(module):
    classes = (each for each in vars(module).values() if isinstance(each, type))
    models = [each for each in classes if issubclass(each, pydantic.BaseModel)]
    assert len(models) > 10 and not [*filter(None, map(why_unusable, models))]


@pytest.mark.parametrize("door", [*INSIDE, *CLIENTS, as_an_event])
@pytest.mark.parametrize(
    "value",
    [
        chat.ChatCompletion.construct(**COMPLETION),
        mcp.types.CallToolResult.model_validate({"content": CONTENT, "_meta": {"a": 1}}),
        mcp.types.ListToolsResult.model_validate({"tools": [{"name": "a", "inputSchema": {}}]}),
    ],
    ids=lambda value: type(value).__name__,
)
def test_a_response_goes_everywhere(door, value):
    assert structure(door(type(value), value)) == structure(value)


@pytest.mark.parametrize("door", BETWEEN)
def test_one_with_an_unclear_union_goes_between_agents_and_tools(door):
    value = responses.Response.construct(**RESPONSE)
    assert structure(door(responses.Response, value)) == structure(value)
    assert door(responses.Response, RESPONSE).output_text == "hi"
    assert responses.Response.model_validate(as_an_event(dict, value)).output_text == "hi"


@pytest.mark.parametrize("door", [*INSIDE, *CLIENTS, as_an_event])
def test_the_real_client_s_response_goes_without_its_request_id(door):
    reply = httpx.Response(200, json=COMPLETION, headers={"x-request-id": "r"})
    with httpx.Client(transport=httpx.MockTransport(lambda _: reply)) as http:
        client = openai.OpenAI(api_key="k", base_url="http://a.test", http_client=http)
        value = client.chat.completions.create(model="m", messages=[])
    back = door(chat.ChatCompletion, value)
    assert back.to_dict() == value.to_dict()
    assert value._request_id == "r" and not hasattr(back, "_request_id")


@pytest.mark.parametrize("door", BETWEEN)
def test_such_an_attribute_of_the_app_s_own_class_is_refused_with_its_fix(door):
    class Own(chat.ChatCompletion):
        pass

    value = Own.construct(**COMPLETION)
    value._cost = 5
    with pytest.raises(BadRequest, match=r"`_cost` of a Own .* Keep it in a field"):
        door(Own, value)
