"""Keeps a chat on the server that has it cached, through its agent's restarts and its copies.

A server knows a chat by a name that has the chat's number in it. So the next run's first chat to
continue a carried one takes over that number. It goes by content, since the chat that is carried
may be a copy of the one that was asked, or the other way round.
"""

from __future__ import annotations

from array import array

from stoker.host.core.state import AgentState, FutureState
from stoker.host.storage.carried import Carried, Home
from stoker.protocol.transcript import Transcript, shared_count
from stoker.workflow.calls import ChatState, PassedChat

SOURCED_BYTES_MIN = 16_000
"""Less is sent again, which is cheaper than the risk that the controller must ask for it."""
ANSWERED_MAX = 32
"""An agent that copies a chat at each step must not keep the digests of every copy."""


def note_answer(agent: AgentState, future: FutureState) -> None:
    """A chat is emptied once its agent lets go of it, which is before the run's end."""
    answered, chat = agent.answered, future.call.chat
    assert chat is not None and future.digests is not None
    answered.pop(chat.number, None)
    answered[chat.number] = future.digests, future.prompt[0] + 1
    if len(answered) > ANSWERED_MAX:
        del answered[next(iter(answered))]


def _known(agent: AgentState) -> dict[Home, array[int]]:
    known = {home: digests for home, digests, _ in agent.homes}
    for number, (digests, count) in agent.answered.items():
        if (instance := agent.chats[number].home) is not None:
            known[Home(instance, number, count)] = digests
    return known


def to_carry(agent: AgentState, chats: tuple[PassedChat, ...]) -> dict[str, Home]:
    """The home of each chat that has one, by its key."""
    candidates = _known(agent)
    homes: dict[str, Home] = {}
    for chat in sorted(chats, key=lambda each: -each.state.transcript.sizes[-1]):
        own = chat.state.transcript.digests
        shares = {it: min(shared_count(own, other), it.count) for it, other in candidates.items()}
        best = max(shares, key=lambda it: (shares[it], -it.count), default=None)
        if best is not None and shares[best] and chat.key not in homes:
            homes[chat.key] = Home(best.instance, best.number, shares[best])
            del candidates[best]
    return homes


def inherit(agent: AgentState, carried: Carried) -> None:
    for label, given in zip(carried.chats, agent.start.chats, strict=True):
        if (home := label.home) is not None:
            size = array("Q", given.sizes)[home.count]
            agent.homes.append((home, array("Q", given.digests), size))


def source_at(instance: str | None, agent: AgentState, transcript: Transcript) -> tuple[int, str]:
    """For a copy or a child's chat: the most of its messages that this instance should have under
    another chat's name, and that name. The controller checks their digest."""
    best, owner = (0, ""), agent if transcript.sizes[-1] >= SOURCED_BYTES_MIN else None
    while owner is not None:
        for home, digests in _known(owner).items():
            if home.instance == instance:
                count = min(shared_count(transcript.digests, digests), home.count)
                best = max(best, (count, owner.key("#", home.number)))
        owner = owner.caller.owner if owner.caller else None
    return best if transcript.sizes[best[0]] >= SOURCED_BYTES_MIN else (0, "")


def claim(agent: AgentState, chat: ChatState) -> None:
    """This is the chat's first call. It takes a home if it shares most of what is cached there."""
    transcript = chat.transcript
    for place, (home, digests, size) in enumerate(agent.homes):
        shared = min(shared_count(transcript.digests, digests), home.count)
        if 2 * transcript.sizes[shared] > size:
            chat.number, chat.home, chat.home_count = home.number, home.instance, shared
            del agent.homes[place]
            return
