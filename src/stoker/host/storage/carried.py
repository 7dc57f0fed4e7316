"""What a restart hands the next run: its arguments, its chats and its objects.

The record holds only what differs from the agent's last restart, and a history holds the whole.
"""

from array import array

from msgspec import Struct

from stoker.host.storage import packing, patches
from stoker.protocol.outcomes import Entry
from stoker.protocol.transcript import Transcript, shared_count
from stoker.workflow.calls import GivenChat, RunEnded

WHOLE_ARGS_BYTES_MAX = 2000
"""Smaller arguments that name no chat or object are stored as they are."""


class Home(Struct, array_like=True, frozen=True, gc=False):
    """An instance has the first `count` messages of a chat, under the name of this number."""

    instance: str
    number: int
    count: int


class ChatLabel(Struct, array_like=True, frozen=True, gc=False):
    key: str
    home: Home | None


class Carried(Struct, array_like=True, frozen=True, gc=False):
    """Its lists never change."""

    chats: list[ChatLabel]
    size: int
    lists: list[list[bytes]]
    """The pieces of the arguments, and then each chat's messages and its `Transcript.prompts`."""

    def args(self) -> bytes:
        return b"".join(self.lists[0])

    def given(self) -> tuple[GivenChat, ...]:
        given = []
        for label, messages, prompts in zip(
            self.chats, self.lists[1::2], self.lists[2::2], strict=True
        ):
            (transcript := Transcript()).extend(messages)
            transcript.prompts = prompts
            given.append(GivenChat.of(label.key, transcript))
        return tuple(given)


NOTHING = Carried([], 0, [[]])


class Changes(Struct, array_like=True, gc=False):
    """What `Restarted.args` holds if that record `carries`."""

    chats: list[ChatLabel]
    size: int
    lists: list[tuple[int, patches.Patch]]
    """For each of `Carried.lists`: the place of an earlier one, and the patch for that."""
    objects: dict[int, Entry | None]
    """By number. Each has the entry with its snapshot, unless its loan holds the newest."""

    def applied_to(self, old: Carried) -> Carried:
        lists = [patches.patched(old.lists[place], patch) for place, patch in self.lists]
        return Carried(self.chats, self.size, lists)


def needs_changes(ended: RunEnded) -> bool:
    return bool(ended.chats or ended.objects) or len(ended.value) > WHOLE_ARGS_BYTES_MAX


def encode_changes(
    old: Carried,
    given: tuple[GivenChat, ...],
    ended: RunEnded,
    homes: dict[str, Home],
    objects: dict[int, Entry | None],
) -> bytes:
    """`given` has the chats of `old`."""
    digests = [array("Q", each.digests) for each in given]
    changes = Changes([], len(ended.value), [], objects)
    changes.lists.append((0, patches.to_bytes(old.lists[0], ended.value)))
    for place, (key, new) in enumerate({it.key: it.state.transcript for it in ended.chats}.items()):
        prompts = new.prompts or []
        changes.chats.append(ChatLabel(key, homes.get(key)))
        changes.size += new.sizes[-1] + sum(map(len, prompts))
        if not given:
            changes.lists += (0, [*new.messages]), (0, [*prompts])
            continue
        shared = [shared_count(each, new.digests) for each in digests]
        source = max(range(len(given)), key=lambda at: (shared[at], at == place))
        messages_at, prompts_at = 1 + 2 * source, 2 + 2 * source
        changes.lists += (
            (
                messages_at,
                patches.between_lists(old.lists[messages_at], new.messages, shared[source]),
            ),
            (prompts_at, patches.between_lists(old.lists[prompts_at], prompts)),
        )
    return packing.encode(changes)


def decode_changes(data: bytes) -> Changes:
    return packing.decode(data, Changes)
