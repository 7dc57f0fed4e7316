"""The APIs that clients speak. Each is turned into a chat completion, which engines speak."""

from collections.abc import Callable
from typing import NamedTuple

from stoker.gateway.apis import chat, messages, responses, responses_input
from stoker.gateway.apis.reading import Json
from stoker.gateway.apis.writing import ReplyWriter


class Api(NamedTuple):
    translate: Callable[[Json], Json]
    """Makes a request's fields those of a chat completion, and returns notes for the writer."""
    writer: type[ReplyWriter]


APIS = {
    "/v1/chat/completions": Api(chat.translate, chat.Completions),
    "/v1/responses": Api(responses_input.translate, responses.Responses),
    "/v1/responses/input_tokens": Api(responses_input.translate_count, responses.CountResponses),
    "/v1/responses/compact": Api(responses_input.translate_compact, responses.Compacted),
    "/v1/messages": Api(messages.translate, messages.Messages),
    "/v1/messages/count_tokens": Api(messages.translate_count, messages.CountMessages),
}
