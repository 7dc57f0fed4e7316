"""The response models of the openai and mcp packages need no wrapping."""

import mcp.types
import openai.types
import pydantic
import pytest
from openai.types import chat, responses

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
        chat.ChatCompletion.construct(**COMPLETION),  # As the client makes it.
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
