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
    list_name: str = ""
    """The field that holds the chat, if its earlier part may be left unread."""
    family: str = ""
    """The same for routes that read that field alike."""


APIS = {
    "/v1/chat/completions": Api(chat.translate, chat.Completions, "messages", "chat"),
    "/v1/responses": Api(responses_input.translate, responses.Responses, "input", "responses"),
    "/v1/responses/input_tokens": Api(
        responses_input.translate_count, responses.CountResponses, "input", "responses"
    ),
    "/v1/responses/compact": Api(responses_input.translate_compact, responses.Compacted),
    "/v1/messages": Api(messages.translate, messages.Messages, "messages", "messages"),
    "/v1/messages/count_tokens": Api(
        messages.translate_count, messages.CountMessages, "messages", "messages"
    ),
}
