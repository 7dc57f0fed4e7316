"""How a chat goes from one run to another.

An agent's arguments name a chat by a key, and the host hands the next run its own copy of the text.
A child's result names the chat that it was given, and holds the text that it has added. Under
earlier rules both hold all the text. Either way, prompts go by their names.
See journal/restart-at-each-turn.md.
"""

from __future__ import annotations

from array import array
from typing import Any
from weakref import WeakValueDictionary

import msgspec
from msgspec import Struct
from xxhash import xxh3_64_intdigest

from stoker.protocol.transcript import Transcript, shared_count
from stoker.workflow.calls import MessagesDropped, Parked, PassedChat
from stoker.workflow.chat_log import ChatLog
from stoker.workflow.handles import Limits
from stoker.workflow.prompts import NamedMessage, Prompt, renamed
from stoker.workflow.replay.run import WorkflowRun
from stoker.workflow.rewording import named_by_words
from stoker.workflow.rules import EXACT_RULES


class Reference(Struct, array_like=True):
    key: str
    """It stands for the messages, whatever words their prompts have."""
    has_calls: bool
    open_calls: tuple[str, ...] | None
    """Both are as in `ChatLog`."""


class Packed(Struct, omit_defaults=True):
    """A chat as JSON. Its messages stay text, so their digests hold."""

    pool: str
    limits: Limits
    options: dict[str, Any]
    messages: list[str | dict[str, Any]]
    reference: Reference | None = None
    """In place of `messages`."""
    continues: tuple[str, int] | None = None
    """In a result: the key of a chat that the child was given, and how many of that one's messages
    come before `messages`."""


def by_value(log: ChatLog, start: int = 0) -> list[str | dict[str, Any]]:
    held = log.state.transcript.messages[start : log.count]
    if not all(held):
        log.read()
    named = log.named
    return [
        named[at].packed() if at in named else message.decode()
        for at, message in enumerate(held, start)
    ]


def continued(log: ChatLog, run: WorkflowRun) -> tuple[str, int] | None:
    """As in `Packed.continues`."""
    digests = log.state.transcript.digests
    shared = {it.key: shared_count(array("Q", it.digests), digests) for it in run.origin.chats}
    key = max(shared, key=shared.__getitem__)
    return (key, shared[key]) if shared[key] else None


def keep_original(key: str, log: ChatLog, run: WorkflowRun) -> ChatLog:
    """The agent may go on changing its own chat before the child returns."""
    if run.originals is None:
        run.originals = WeakValueDictionary()
    original: ChatLog | None = run.originals.get(key)
    if original is None:
        original = run.originals[key] = ChatLog(run.add_chat(Transcript()), log.pairs_calls)
        original.begin_as(log, log.count)
        log.note_fork(original.state, run, is_a_source=True)
    return original


def made_whole(plain: Any, run: WorkflowRun) -> Any:
    """A child's result that goes straight on to another agent, which lacks what it continues."""
    key, count = (isinstance(plain, dict) and plain.get("continues")) or ("", 0)
    if (original := (run.originals or {}).get(key)) is None:
        return plain
    fields = {name: value for name, value in plain.items() if name != "continues"}
    return fields | {
        "messages": msgspec.to_builtins(by_value(original)[:count]) + plain["messages"]
    }


def by_reference(log: ChatLog, run: WorkflowRun) -> tuple[Reference, PassedChat]:
    digest = (log.marks or log.state.transcript.digests)[log.count]
    state = run.new_chat(log.state.transcript.prefix(log.count))
    log.note_fork(state, run)
    key = f"{log.count}.{digest:x}"
    return Reference(key, log.has_calls, log.open_calls), PassedChat(key, state)


def fill(log: ChatLog, run: WorkflowRun, packed: Packed) -> None:
    """Give a new chat the messages of one that was passed, perhaps by other code."""
    if packed.reference is not None:
        return _follow(log, run, packed.reference)
    if packed.continues is not None:
        key, count = packed.continues
        if (original := (run.originals or {}).get(key)) is None:
            raise ValueError("it continues a chat that this agent has not passed on")
        log.begin_as(original, count)
        original.note_fork(log.state, run)
    prompts = run.app.prompts if run.rules >= EXACT_RULES else {}
    log.add(
        [
            renamed(each.encode(), prompts) if isinstance(each, str) else _named(run, each)
            for each in packed.messages
        ]
    )


def _follow(log: ChatLog, run: WorkflowRun, reference: Reference) -> None:
    given = run.origin.chats
    place = next((n for n, each in enumerate(given) if each.key == reference.key), None)
    if place is None:
        raise ValueError("it names a chat that this agent was not given")
    stored, prompts = given[place].transcript(), run.app.prompts
    if log.is_a_frameworks:
        if given[place].messages is None:
            run.abandon_step(MessagesDropped())
        named = named_by_words(stored.messages, prompts.values())
    else:
        named = {at: _named(run, msgspec.json.decode(it)) for at, it in stored.each_prompt()}
    if run.is_on_approval:  # Nothing but its prompts will be looked at.
        log.named = named
        return
    needs_text = log.is_a_frameworks or any(each.was for each in prompts.values())
    if needs_text or not all(_is_at(stored, at, message) for at, message in named.items()):
        if given[place].messages is None:
            run.abandon_step(MessagesDropped())
        for at, message in enumerate(stored.messages):
            log.append(named.get(at) or renamed(message, prompts))
    else:
        log.state.transcript, log.named = stored, named
    log.count = len(stored)
    log.has_calls, log.open_calls = reference.has_calls, reference.open_calls
    if not log.is_a_frameworks:  # Its calls must not depend on which of its chats it continues.
        log.marks = _marks_of(reference.key, log.count)
    run.note_fork(log.state, -1 - place, stored.shared_with(log.state.transcript))


def _marks_of(key: str, count: int) -> array[int]:
    """Marks need only tell one chat from another, and the key does that without the text."""
    first = xxh3_64_intdigest(key.encode()) >> 1
    return array("Q", range(first, first + count + 1))


def _is_at(transcript: Transcript, at: int, message: bytes) -> bool:
    return xxh3_64_intdigest(message, transcript.digests[at]) == transcript.digests[at + 1]


def _named(run: WorkflowRun, packed: dict[str, Any]) -> NamedMessage:
    try:
        message = NamedMessage.unpack(packed, run.app.prompts)
        if run.rules >= EXACT_RULES and not run.is_on_approval:
            _require_no_new_field(run, message.fields["content"])
    except KeyError as missing:
        what = f"{run.origin.name} was passed a chat with the prompt {packed['content'][0]!r}"
        fix = "Keep a prompt, and give it no new field, while stored chats hold it"
        run.abandon_step(Parked(f"{what}, but {missing} is not defined. {fix}"))
    return message


def _require_no_new_field(run: WorkflowRun, prompt: Prompt) -> None:
    """Raises `KeyError` for a field that a deploy has added, since the chat has no value for it."""
    trial = run.origin.trial
    is_new_code = trial and trial.is_new_code and run.pending.fed <= trial.entries
    for field in sorted(prompt.fields):
        known = run.decisions.consult().accepted
        key = xxh3_64_intdigest(f"{prompt.use.name} {field}".encode())
        if is_new_code and key not in known:
            raise KeyError(field)
        known[key] = 0
