"""An agent's own account of each outcome that it is shown, on every run and replay."""

import asyncio
import secrets
import sys
from random import Random

import stoker
from audit.record import VALUE, digest, note, now, unpadded


class Witness:
    """`name` is unique to one life of one agent, and all its choices follow from it."""

    def __init__(self, name):
        self.name = name
        self.dice = Random(name)
        self._run = secrets.token_hex(4)
        self._labels = self._events = 0
        self._watched = {}

    def label(self):
        self._labels += 1
        return f"{self.name}/{self._labels}"

    def watch(self, label, future, after=(), may=(), **more):
        """`after` are the futures among its arguments, and `may` the ways that it may fail."""
        self._watched[id(future)] = future, label
        fields = {"after": [self._watched[id(each)][1] for each in after], "may": may, **more}
        fields["since"] = None if stoker.info().replaying else now()
        future.add_done_callback(lambda _: self._saw(self.outcome(future), **fields))
        return future

    def outcome(self, future):
        label = self._watched[id(future)][1]
        if future.cancelled():
            return f"{label}#!Cancelled"
        if error := future.exception():
            cause = VALUE.search(error.message) if error.kind == "ValueError" else None
            return f"{label}#!{error.kind}{'_' + cause[0].partition('#')[2] if cause else ''}"
        return unpadded(future.result())

    async def settle(self, futures):
        await asyncio.wait(futures)
        return [self.outcome(future) for future in futures]

    def own(self, nonce):
        """A value that the agent made itself, and must make again on every replay."""
        value = f"{self.label()}#{nonce}"
        note("made", value=value, fail=False, own=True)
        self._saw(value, after=[], may=[])
        return value

    def emit(self, **fields):
        self._events += 1
        return stoker.emit({"from": self.name, "n": self._events, **fields})

    def _saw(self, value, **fields):
        replaying = stoker.info().replaying
        fields["in_worker"] = "host.execution" in " ".join(sys.orig_argv)
        note("saw", agent=self.name, run=self._run, value=value, replaying=replaying, **fields)


class Talk:
    """A chat, beside a plain list of what it should hold."""

    def __init__(self, me, chat, messages):
        self.me, self.chat, self.messages = me, chat, list(messages)
        self._asked = []

    def ask(self, after=(), may=(), seconds=0.0, **options):
        label = self.me.label()
        text = f"ask {label} {seconds}"
        future = self.me.watch(label, self.chat.ask(*after, text, **options), after, may)
        self._asked.append((label, after, text, future))
        return future

    async def settle(self):
        asked, self._asked = self._asked, []
        outcomes = await self.me.settle([future for *_, future in asked])
        for label, after, text, future in asked:
            if not all(map(_succeeded, after)):
                continue
            parts = [*(each.result() for each in after), text]
            prompt = [*self.messages, *({"role": "user", "content": part} for part in parts)]
            if _succeeded(future) or not stoker.info().replaying:
                note("prompt", label=label, digest=digest(prompt))
            if _succeeded(future):
                self.messages = [*prompt, {"role": "assistant", "content": future.result()}]
        return outcomes

    def truncate(self, count):
        self.chat.truncate(count)
        del self.messages[count:]


def _succeeded(future):
    return future.done() and not future.cancelled() and not future.exception()
