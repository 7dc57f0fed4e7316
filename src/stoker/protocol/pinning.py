"""Tying a request to one session before it waits or is passed on, since by then the session may
have been deleted and its id used again."""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from stoker.errors import Unavailable
from stoker.protocol import requests as rq

Poll = rq.Describe | rq.ReadEvents
Change = rq.Open | rq.Send | rq.Cancel | rq.Close | rq.Resume | rq.DropEvents | rq.FilesChange
Asker = Callable[[rq.OfSession], Awaitable[rq.Reply]]


def is_news(poll: Poll, reply: rq.Reply) -> bool:
    """Whether the reply is what the poll waits for."""
    status = reply.status if isinstance(reply, rq.Events) else reply
    if not isinstance(status, rq.SessionStatus) or status.state not in ("working", "waiting"):
        return True
    return isinstance(poll, rq.ReadEvents) and status.events > poll.after


def generation_in(reply: rq.Reply) -> str:
    named = reply.status if isinstance(reply, rq.Events | rq.TimelineReply) else reply
    assert isinstance(named, rq.SessionStatus | rq.SessionGeneration | rq.Oversize)
    return named.generation


async def poll_one_session(ask: Asker, poll: Poll) -> rq.Reply:
    """A long poll that names no generation looks first, and waits for the session that it saw."""
    if poll.generation or not poll.wait_s:
        return await ask(poll)
    reply = await ask(replace(poll, wait_s=0.0))
    if is_news(poll, reply) or (isinstance(reply, rq.Events) and reply.live and reply.live.pieces):
        return reply
    return await ask(replace(poll, generation=generation_in(reply)))


def pin_change(change: Change, generation: str) -> Change:
    """Give a generation to a change that came with none. Its sender must still be waiting, or this
    may be a try that it gave up on before that session was opened."""
    if not rq.CALLER_WAITS.get()():
        raise Unavailable("the request's sender has left")
    return replace(change, generation=generation)
