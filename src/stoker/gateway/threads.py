"""The chats that a session keeps, so that a request need only bring its new messages."""

from typing import Any

import msgspec

from stoker.gateway import echoes
from stoker.gateway.orders import Message
from stoker.workflow.app import App
from stoker.workflow.chats import Chat
from stoker.workflow.messages import Reply
from stoker.workflow.replay.futures import Future

THREADS_MAX = 64
"""Past this many, the least recently used idle chat is taken over."""


class EncodedChat(Chat):
    """Takes messages and options as JSON that has been checked, and never decodes them."""

    __slots__ = ()

    def add_encoded(self, messages: list[bytes]) -> None:
        log = self._log
        log.pairs_calls = False  # A client's messages reach the server as they are.
        log.is_a_requests = True

        def add(_: object = None) -> None:
            log.state.transcript.extend(messages)
            log.count = len(log.state.transcript)

        if self._call_queue:
            self._added = self._edit(add, [])
        else:
            add()

    def reply_encoded(self, options: dict[str, Any]) -> Future[Reply]:
        return self._ask((), Reply, options)


class Thread:
    def __init__(self, pool: str, seed: int) -> None:
        self.pool = pool
        self.name = ""
        self.busy = False
        self.chat = EncodedChat(App("gateway").model(pool), seed)
        self.messages: list[bytes] = []
        """What the chat holds once its edits have had their turn."""
        self.digests = {0: ""}
        """The digest of the first N messages, by rising N."""
        self.reply_texts: list[bytes] = []
        self.reply_digest = ""

    def holds(self, count: int, digest: str) -> bool:
        return self.digests.get(count) == digest

    def rewrite(self, count: int, messages: list[bytes], digests: dict[int, str]) -> None:
        """Keep the first `count` messages, and add `messages`."""
        while next(reversed(self.digests)) > count:
            self.digests.popitem()
        self.digests |= digests
        if messages and self.messages[count : count + 1] == messages[:1]:
            count, messages = count + 1, messages[1:]  # A reply that came back unchanged.
        if count < len(self.messages):
            self.chat.truncate(count)
            del self.messages[count:]
        self.chat.add_encoded(messages)
        self.messages += messages

    def saw_reply(self, message: Message) -> None:
        self.messages.append(msgspec.json.encode(message))
        self.reply_texts = echoes.texts_of(self.messages[-1])
        self.reply_digest = echoes.name_texts(self.reply_texts)


class Threads:
    def __init__(self, seed: int) -> None:
        self._seed = seed
        self._threads: list[Thread] = []
        """The most recently used is last."""

    def hold(self, count: int, digest: str) -> bool:
        return not count or any(thread.holds(count, digest) for thread in self._threads)

    def find_reply(self, digest: str) -> Thread | None:
        return next((thread for thread in self._threads if thread.reply_digest == digest), None)

    def take(
        self,
        pool: str,
        name: str,
        base: tuple[int, str],
        whole: str = "",
        replied: Thread | None = None,
    ) -> Thread:
        """An idle chat that begins with the request's base. Going on in the same chat keeps its
        server and its cache; a branch gets a chat of its own. `whole` is the digest of all the
        request's messages, and `replied` is the chat that gave its last reply."""
        count, digest = base
        holders = [thread for thread in reversed(self._threads) if thread.holds(count, digest)]
        idle = [t for t in reversed(self._threads) if not t.busy and t.pool == pool]
        named = [thread for thread in idle if thread.name == name]
        # It may end with a reply, or hold this very request from a call that failed.
        choices = [
            t
            for t in named
            if t in holders and (len(t.messages) <= count + 1 or t.holds(len(t.messages), whole))
        ]
        choices.sort(key=lambda thread: (thread is not replied, len(thread.messages)))
        if name:
            choices += named
        if len(self._threads) >= THREADS_MAX:
            choices += reversed(idle)
        if choices:
            thread = choices[0]
            self._threads.remove(thread)
        else:
            thread = Thread(pool, self._seed)
        self._threads.append(thread)
        if not thread.holds(count, digest):
            source = holders[0]
            digests = {at: each for at, each in source.digests.items() if at <= count}
            thread.rewrite(0, source.messages[:count], digests)
        thread.name, thread.busy = name, True
        return thread
