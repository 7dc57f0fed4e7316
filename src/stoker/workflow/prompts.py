"""Named prompts: text that a deploy may reword while sessions are live.

A journal holds a fingerprint of each model call. For a message that is a prompt, that covers the
prompt's name and values in place of its words. See journal/named-prompts.md.
"""

from __future__ import annotations

import re
from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec import Struct

from stoker.errors import BadRequest
from stoker.workflow.encoding.codecs import to_json
from stoker.workflow.encoding.writing import MereText

_WHAT = "a prompt"
_FIELD = re.compile(r"(?<!\{)\{([A-Za-z_]\w*)(?:[!:][^\s{}]*)?\}")


class Use(Struct, array_like=True, frozen=True):
    """What tells one use of a prompt from another."""

    name: str
    values: dict[str, Any] | None = None
    """The values that it was formatted with, or None if it was not formatted."""


class Prompt(MereText):
    """Text from `App.prompt`. Its words may change between deploys wherever it is the whole content
    of a message. Anywhere else it is ordinary text."""

    use: Use
    was: str | None
    fields: frozenset[str]
    """Those that `format` has yet to fill. See `prompt_fields`."""

    @classmethod
    def of(cls, text: str, use: Use, was: str | None) -> Prompt:
        prompt = cls(text)
        prompt.use, prompt.was = use, was
        prompt.fields = frozenset(_FIELD.findall(text) if use.values is None else ())
        return prompt

    def format(self, /, **values: str | float) -> Prompt:  # type: ignore[override]
        """Fill in its `{fields}`. Unlike the words, the values must be the same on each replay."""
        if self.use.values is not None:
            raise BadRequest(f"the prompt {self.use.name!r} has been formatted already")
        for name, value in values.items():
            if not isinstance(value, str | int | float):
                raise BadRequest(
                    f"`{name}` of the prompt {self.use.name!r} must be text or a number, "
                    f"not a {type(value).__name__}"
                )
        # As an agent that is passed the chat will read them.
        plain = msgspec.json.decode(to_json(dict(sorted(values.items())), _WHAT))
        was = self.was and self.was.format(**plain)
        return Prompt.of(str.format(self, **plain), Use(self.use.name, plain), was)


class NamedMessage(bytes):
    """The JSON of a message whose content is a prompt."""

    fields: dict[str, Any]
    mark: bytes
    """What stands for it in a fingerprint."""

    @classmethod
    def of(cls, fields: Mapping[str, Any]) -> NamedMessage:
        prompt = fields["content"]
        message = cls(to_json({**fields, "content": str.__str__(prompt)}, _WHAT))
        message.fields = msgspec.json.decode(message) | {"content": prompt}
        if prompt.was is None:
            message.mark = b"\0" + msgspec.json.encode(message.packed())  # No message begins so.
        else:
            message.mark = to_json({**fields, "content": prompt.was}, _WHAT)
        return message

    def packed(self) -> dict[str, Any]:
        """Return the message with the prompt's name and values in place of its words."""
        return self.fields | {"content": self.fields["content"].use}

    @classmethod
    def unpack(cls, packed: dict[str, Any], prompts: Mapping[str, Prompt]) -> NamedMessage:
        """Raises `KeyError` if the prompt is gone, or has gained a field."""
        use = msgspec.convert(packed["content"], Use)
        prompt = prompts[use.name] if use.values is None else prompts[use.name].format(**use.values)
        return cls.of(packed | {"content": prompt})


def renamed(message: bytes, prompts: Mapping[str, Prompt]) -> bytes:
    """Return a stored plain message as the prompt that it `was`, if there is one."""
    for prompt in prompts.values():
        if prompt.was and to_json(prompt.was, _WHAT) in message and not prompt.fields:
            named = NamedMessage.of(msgspec.json.decode(message) | {"content": prompt})
            if named.mark == message:
                return named
    return message
