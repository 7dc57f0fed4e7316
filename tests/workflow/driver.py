"""Drives one agent by hand, entry by entry, as a host would."""

import weakref

import msgspec

import stoker
from stoker.protocol.outcomes import CANCEL_INDEX, Entry, Failure, OutcomeStatus
from stoker.protocol.outputs import split_output
from stoker.workflow.calls import LOOP_RULES, GivenChat, RunStart

app = stoker.App("test")
model = app.model("m")


@app.tool
async def echo(value: object = None) -> object:
    return value


@app.tool
async def other(value: object = None) -> object:
    return value


@app.stateful
class Box:
    def __init__(self, label: str = "") -> None:
        self.label = label

    async def put(self, value: object = None) -> object:
        return value


def given(chats):
    """Passed chats, as the run that they go to gets them."""
    return tuple(GivenChat.of(each.key, each.state.transcript) for each in chats)


class Driver:
    def __init__(
        self,
        function,
        args=b"{}",
        path="0",
        first_index=0,
        replaying=False,
        rules=LOOP_RULES,
        prompts=(),
        **more,
    ):
        self.app = stoker.App("test")
        self.app.routines, self.app.pools = app.routines, app.pools
        self.app.prompts.update(prompts)
        self.app.agent(name="main")(function)
        start = RunStart("s", "s~1", "t", path, "main", args, 100.0, first_index, rules, **more)
        self.run = self.app.begin(start)
        self.out, self.cancels, self.journal, self.handed = {}, [], [], []
        self.now, self.decided = 100.0, ()
        weakref.finalize(self, self.run.close)
        self.run.start(replaying)
        self._drain()

    def _drain(self):
        if self.run.decided is not None:
            self.decided += (self.run.decided,)
        for call in self.run.calls:
            self.out[call.index] = call
            self.handed.append((call.index, call.kind, call.fingerprint, call.at, call.after))
        self.cancels += self.run.cancels
        self.run.calls.clear()
        self.run.cancels.clear()

    def feed(self, entry, replaying=False):
        self.out.pop(entry.index, None)
        self.journal.append(entry)
        self.run.feed(entry, replaying)
        self._drain()

    def answer(self, index, value=None, status=OutcomeStatus.OK, **fields):
        data = msgspec.json.encode(value)
        self.feed(Entry("0", index, self.out[index].fingerprint, status, data, self.now, **fields))

    def say(self, index, text, **fields):
        self.answer(index, {"role": "assistant", "content": text}, **fields)

    def fail(self, index, kind="Boom"):
        self.answer(index, Failure(kind, "it broke"), OutcomeStatus.FAILED)

    def confirm_cancels(self):
        while waiting := [index for index in self.cancels if index in self.out]:
            self.answer(waiting[0], status=OutcomeStatus.CANCELLED)

    def stop(self):
        self.feed(Entry("0", CANCEL_INDEX, 0, OutcomeStatus.CANCELLED, b"null", self.now))

    def args(self, index):
        return msgspec.json.decode(split_output(self.out[index].args)[0])

    def prompt(self, index):
        return [msgspec.json.decode(m)["content"] for m in self.out[index].chat.transcript.messages]

    @property
    def is_plain(self):
        return self.run.is_plain()

    @property
    def result(self):
        assert self.run.ended.status is OutcomeStatus.OK, self.run.ended
        return msgspec.json.decode(split_output(self.run.ended.value)[0])

    @property
    def failure(self):
        assert self.run.ended.status is OutcomeStatus.FAILED, self.run.ended
        return msgspec.json.decode(self.run.ended.value, type=Failure)
