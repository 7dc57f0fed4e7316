"""A session's durable state: what its committed records add up to."""

from collections.abc import Iterator
from contextlib import suppress
from decimal import Decimal
from itertools import chain, takewhile
from math import inf
from operator import attrgetter

import msgspec
from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from stoker.host.storage import old_ids
from stoker.host.storage.carried import NOTHING, Carried, decode_changes
from stoker.host.storage.records import (
    NO_LOOSE_ENDS,
    ROOT,
    Adopted,
    Began,
    Decided,
    Delivered,
    Dropped,
    EventEmitted,
    Finished,
    Halted,
    Kept,
    Left,
    Lent,
    LooseEnds,
    Opened,
    Pinned,
    Posted,
    QuestionAnswered,
    Rebound,
    Record,
    Replayed,
    Restarted,
    Rested,
    ResumeAsked,
    Spilled,
    Stood,
    Suspected,
    Tallied,
    Ticked,
    Traced,
    Unheeded,
    Upgraded,
)
from stoker.protocol.bindings import Binding
from stoker.protocol.live import ENDED_S
from stoker.protocol.outcomes import CANCEL_INDEX, Entry, Holds, OutcomeStatus, Saved, manifest_in
from stoker.protocol.outputs import ENVELOPE_OPENING
from stoker.protocol.usage import UNUSED, Counts, with_step
from stoker.workflow.calls import Call, RunStart
from stoker.workflow.decisions import add_decision

RECORD_BYTES = 96
"""What a record is taken to weigh besides its values."""
MESSAGE_IDS_KEPT = 10_000
"""Dropping events forgets older ones, or they alone would fill a session in the end."""
SEALED_RUN_BYTES = 256_000
RESUMES_KEPT = FILE_REQUESTS_KEPT = 1000
LONG_JOURNAL = 50_000
"""Emptying more entries would hold the event loop, so their memory waits for the next
compaction."""
TRACES_BYTES_MAX, TURN_TIMES_MAX = 2 << 20, 2000
"""Past either, the accounts of a session's oldest turns are forgotten."""
_RETRY_S_MAX = 5.0
"""A session that parks again this soon, with no new entry, counts as having stayed parked."""
_REFORMAT_BYTES_MAX = 64_000
_decode_exactly = msgspec.json.Decoder(float_hook=Decimal).decode
_encode_sorted = msgspec.json.Encoder(order="sorted", decimal_format="number").encode
_WHOLE_BITS = 31
_ANSWER_MARK = "?"
_FORM_NOTES = ("literal", "kinds", "count")
_LAST_REPLIES_MAX, _LAST_REPLY_BYTES_MAX = 256, 30_000
"""A longer reply would have a blob of its own."""
_VALUE, _STATE = attrgetter("value"), attrgetter("state")


class _Envelope(Struct):
    value: msgspec.Raw
    notes: msgspec.Raw = msgspec.field(name="$stoker")


_decode_envelope = msgspec.json.Decoder(_Envelope).decode


def weight(record: Record) -> int:
    if type(record) is Entry:
        return RECORD_BYTES + len(record.value) + len(record.state or b"")
    if isinstance(record, (Opened, Restarted)):  # A union would be made at each call.
        return RECORD_BYTES + len(record.args)
    if isinstance(record, (Posted, EventEmitted, Finished, QuestionAnswered, Traced, Decided)):
        return RECORD_BYTES + len(record.value)
    return record.weight if type(record) is Spilled else RECORD_BYTES


def message_digest(value: bytes, asked_at: float = 0.0) -> int:
    """63 bits that tell one message from another, whatever its spaces, escapes and order of keys.
    A large one is taken as it is spelt: the API has only stripped it, off the event loop.

    The top bits are of the JSON alone. The rest also cover its notes and, for an answer, when its
    question was asked. It is negative, which no digest was before format 5.
    """
    notes = b"[]"
    if value.startswith(ENVELOPE_OPENING):
        with suppress(msgspec.DecodeError, RecursionError):
            envelope = _decode_envelope(value)
            value, notes = bytes(envelope.value), bytes(envelope.notes)
    plain = _digest(value)
    whole = xxh3_64_intdigest(b"%r %b" % (asked_at, _essential_notes(notes)), plain)
    return ~(plain >> 32 << _WHOLE_BITS | whole >> (64 - _WHOLE_BITS))


def is_same_message(known: int, digest: int) -> bool:
    """A digest from before format 5 tells only of the JSON."""
    return known == digest if known < 0 else known >> 32 == json_part(digest)


def json_part(digest: int) -> int:
    return ~digest >> _WHOLE_BITS


def _essential_notes(notes: bytes) -> bytes:
    """In one order, and without those that say how a client wrote the value, not what it is."""
    if len(b"[]") < len(notes) <= _REFORMAT_BYTES_MAX:
        with suppress(ValueError, RecursionError):
            kept = (
                {name: part for name, part in note.items() if part and name not in _FORM_NOTES}
                for note in msgspec.json.decode(notes, type=list[dict[str, object]])
            )
            said = (_encode_sorted(note) for note in kept if note.keys() - {"at", "run"})
            return b"[%b]" % b",".join(sorted(said))
    return notes


def _digest(value: bytes) -> int:
    if len(value) <= _REFORMAT_BYTES_MAX:
        with suppress(ValueError, ArithmeticError, RecursionError):
            value = _encode_sorted(_decode_exactly(value))
    return xxh3_64_intdigest(value)


def child_start(parent: RunStart, call: Call) -> RunStart:
    if parent.trial is not None:
        parent = parent._replace(trial=parent.trial._replace(fingerprint=call.fingerprint))
    return parent.of_child(call)


def answer_id(question: int) -> str:
    """Its key among the ids of messages, none of which has this form."""
    return f"{_ANSWER_MARK}{question}"


def request_digest(request_id: str) -> int:
    """What is stored of a cancel's id, as its entry's fingerprint, or a resume's. 0 for no id."""
    return xxh3_64_intdigest(request_id.encode()) >> 1 if request_id else 0


def cancel_id(digest: int) -> str:
    """Its key among the ids of messages, where it is kept for as long as an answer's."""
    return f"{_ANSWER_MARK}cancel {digest}"


class Loan(Struct, array_like=True, frozen=True, gc=False):
    """An object that several agents or runs hold. No one journal can keep its state."""

    holder: str = ""
    count: int = 0
    """How often it has changed hands."""
    saved: Entry | None = None
    """The entry of the last call to leave a snapshot since the object was first lent."""

    @property
    def size(self) -> int:
        return weight(self.saved) if self.saved else 0


class Seal(Struct, frozen=True):
    """How much of a history has been written to segments."""

    events_through: int = 0
    traces_before: float = 0.0


class History(Struct):
    opened: Opened
    updated_at: float
    turn_at: float
    size: int
    turns: int = 1
    journals: dict[str, list[Entry]] = {}
    """The journals of the agents that have not ended."""
    restarts: dict[str, Restarted] = {}
    inbox: list[bytes] = []
    message_ids: dict[str, int | None] = {}
    """The `message_digest` of each message. None if it was stored without one."""
    events: list[tuple[float, bytes]] = []
    binding: Binding | None = None
    revoked: bool = False
    fence: int = 0
    halted: str = ""
    finished: Finished | None = None
    unrun: dict[str, int] = {}
    """While it is halted: as in `Halted`."""
    resumed: dict[str, float] = {}
    """The start times of agents whose first step was held up, as by a halt."""
    suspects: dict[str, dict[int, Suspected]] = {}
    """By agent and index, for the calls that have no outcome yet."""
    unheeded: bool = False
    """As in `Unheeded`."""
    adopted: Adopted | None = None
    leaving: dict[str, LooseEnds] = {}
    """By agent, until its end commits. A takeover in between makes its `Left` again."""
    left: LooseEnds = NO_LOOSE_ENDS
    """What the runs that have ended have left."""
    events_dropped: int = 0
    """How many a client has dropped."""
    questions: dict[int, EventEmitted] = {}
    """The open ones, without their values, by the number of their event."""
    loans: dict[str, dict[int, Loan]] = {}
    """The loans, by the agent that made the object and its number there."""
    traces: list[Traced] = []
    traces_bytes: int = 0
    traced_through: float = 0.0
    turn_s: float = 0.0
    """As the last of the `traces` to say so had them."""
    turn_times: list[float] = []
    """When the latest turns began. `turn_at` is when the last was taken up after a question."""
    restart_count: int = 0
    """How often its first agent has restarted."""
    decided: dict[str, dict[int, bytes]] = {}
    """The decisions that go with each journal, by step."""
    asked: dict[int, bytes] = {}
    """The schema of each event that is a question, open or not, by the event's number."""
    halted_code: str = ""
    """As in `Halted`."""
    rested_at: float | None = None
    """Format 5's form of `at_rest`."""
    halted_with: LooseEnds | None = None
    """While it is halted: `Halted.held`."""
    parks: list[tuple[float, float]] = []
    """When each began and ended, since its first agent last restarted."""
    parked_at: float = 0.0
    """Unless 0: when the park that has yet to end began."""
    resumes: list[int] = []
    """The `request_digest` of each of the latest resumes."""
    waited_at: int = -1
    """As in the last `EventEmitted`, until the user's next input."""
    saved: dict[str, Saved] = {}
    """By their bases."""
    at_rest: bool = False
    """No agent has had a step to take since the last `Rested`."""
    kept: dict[str, Kept] = {}
    """By name. Neither a restart nor the session's end frees these."""
    carried: dict[str, Carried] = {}
    """By agent. Its entry in `restarts` then has no `args`."""
    replaced: dict[int, str] = {}
    """`EventEmitted.replaces`, by the event's number."""
    has_rested: bool = False
    """It has been at rest, in this run or an earlier one, so a bug parks it."""
    moved_at_rest: bool = False
    """It was at rest when it took its version, and has had no entry since."""
    sealed_events: list[tuple[int, int]] = []
    """For the events in segments that have not been dropped: the last number and the weight of each
    run of them. They count in `size` until their whole run has been dropped."""
    sealed_ids: tuple[bytes, bytes] = (b"", b"")
    """Older `message_ids`, as `old_ids` packs them: those of messages, and those of answers."""
    pins: dict[str, dict[int, Pinned]] = {}
    """By agent and index, for the rewinds that have no outcome yet."""
    file_requests: list[int] = []
    """The `Kept.request` of each of clients' latest changes."""
    usage: dict[str, Counts] = {}
    """By pool, over all its runs."""
    last_replies: dict[str, Entry] = {}
    """By future: what the watched children that have just ended said last. A viewer who is behind
    may ask the next owner for it. It does not count in `size`, and goes when the session rests."""

    @classmethod
    def begin(cls, opened: Opened) -> "History":
        return cls(opened, opened.at, opened.at, weight(opened))

    def __post_init__(self) -> None:
        self.turn_times = self.turn_times or [self.turn_at]
        self._read_old_rest(self.rested_at)
        self.rested_at = None

    @property
    def event_count(self) -> int:
        return self.events_before + len(self.events)

    @property
    def is_at_its_restart(self) -> bool:
        """No agent has had an entry or asked a question since the first one restarted."""
        return (
            len(self.restarts) == 1
            and ROOT in self.restarts
            and not (self.journals or self.questions)
        )

    @property
    def between_turns(self) -> bool:
        return self.at_rest and self.is_at_its_restart

    @property
    def events_before(self) -> int:
        """How many came before `events`."""
        return self.sealed_events[-1][0] if self.sealed_events else self.events_dropped

    @property
    def sealed_size(self) -> int:
        ids = sum(map(len, self.sealed_ids)) // old_ids.ITEM_BYTES
        return RECORD_BYTES * ids + sum(size for _, size in self.sealed_events)

    @property
    def loaded_size(self) -> int:
        """The part of `size` that is in memory, and in a whole chunk."""
        if not (self.restart_count or self.sealed_events):  # Next to nothing of it is sealed.
            return self.size
        return self.size - self.sealed_size + sum(map(len, self.sealed_ids))

    def events_up_to(self, number: int) -> list[tuple[float, bytes]]:
        return self.events[: max(number - self.events_before, 0)]

    def _take_events(self, through: int) -> list[int]:
        """Forget the first of `events`, and return their sizes. No field is changed in place."""
        taken, replaced = self.events_up_to(through), dict(self.replaced)
        sizes = [
            RECORD_BYTES + len(value) + len(replaced.pop(number, ""))
            for number, (_, value) in enumerate(taken, self.events_before + 1)
        ]
        self.events, self.replaced = self.events[len(taken) :], replaced
        return sizes

    def traces_before(self, at: float) -> list[Traced]:
        return [*takewhile(lambda each: each.at < at, self.traces)]

    def find_id(self, id: str) -> tuple[bool, int | None]:
        """Whether a message or an answer has had this id, and its digest if that is known."""
        if id in self.message_ids:
            return True, self.message_ids[id]
        packed = self.sealed_ids[id.startswith(_ANSWER_MARK)]
        digest = old_ids.find(packed, id) if packed else None
        return digest is not None, digest

    def sealed(self, seal: Seal) -> "History":
        """A copy to store at once, which shares all that `seal` leaves alone."""
        copy = replace(self)
        copy.seal(seal)
        return copy

    def seal(self, seal: Seal) -> None:
        """Forget what segments now hold, and pack the ids. It replaces each field that it changes.
        Later records add up to the same with or without this."""
        before, runs, size = self.events_before, [*self.sealed_events], 0
        for count, each in enumerate(sizes := self._take_events(seal.events_through), 1):
            if (size := size + each) >= SEALED_RUN_BYTES or count == len(sizes):
                runs.append((before + count, size))
                size = 0
        self.sealed_events = runs
        traces = self.traces_before(seal.traces_before)
        self.traces, freed = self.traces[len(traces) :], sum(map(weight, traces))
        self.size, self.traces_bytes = self.size - freed, self.traces_bytes - freed
        rest, messages, answers = dict[str, int | None](), dict[str, int](), dict[str, int]()
        for id, digest in self.message_ids.items():
            if digest is None or digest >= 0:  # From before format 5, or a cancel's.
                rest[id] = digest
            else:
                (answers if id.startswith(_ANSWER_MARK) else messages)[id] = digest
        old, self.message_ids = self.sealed_ids, rest
        self.sealed_ids = old[0] + old_ids.pack(messages), old[1] + old_ids.pack(answers)

    @property
    def loop_rules(self) -> int:
        again = self.restarts.get(ROOT)
        return (again and again.loop_rules) or self.opened.loop_rules

    def first_start(self, name: str) -> RunStart:
        """Return the start of the first agent's first run. `name` is the tenant's id for it."""
        opened = self.opened
        return RunStart(name, opened.uid, opened.tenant, ROOT, opened.agent, opened.args, opened.at)

    def restart_args(self, agent: str) -> bytes:
        return self.carried[agent].args() if agent in self.carried else self.restarts[agent].args

    def current_start(self, start: RunStart, woke_at: float = 0.0) -> RunStart:
        """Given the start of any run of an agent, return that of the run whose journal is here.
        `woke_at` is the end of a park, whose record may still be on its way."""
        if self.parks or self.parked_at:
            ending = [(self.parked_at, woke_at)] if self.parked_at and woke_at else []
            start = start._replace(parks=(*self.parks, *ending))
        confirmed = self.adopted is not None and self.adopted.confirmed
        start = start._replace(loop_rules=self.loop_rules, args_rules=0, confirmed=confirmed)
        start = start._replace(decided=(*self.decided.get(start.agent, {}).items(),))
        if start.trial is not None:
            entries = len(self.journals.get(start.agent, ()))
            again = self.restarts.get(start.agent)
            is_replaced = bool(again and again.fingerprint not in (0, start.trial.fingerprint))
            recorded = max(self.decided.get(start.agent, ()), default=-1)
            trial = start.trial._replace(
                entries=entries, is_replaced=is_replaced, recorded=recorded,
                waited_at=self.waited_at if start.agent == ROOT else -1,
                has_moved=start.trial.has_moved and start.agent == ROOT,
            )  # fmt: skip
            start = start._replace(trial=trial)
        if again := self.restarts.get(start.agent):
            start = start._replace(
                args=self.restart_args(start.agent), at=again.at, first_index=again.first_index,
                args_rules=again.args_rules, chats=self.carried.get(start.agent, NOTHING).given(),
            )  # fmt: skip
        if at := self.resumed.get(start.agent):
            start = start._replace(at=max(start.at, at))
        return start

    def apply(self, record: Record) -> Entry | None:
        """Add a committed record. Returns the journal entry that it makes, if any."""
        if type(record) is Entry:
            for file in record.holds.files if record.holds else ():
                self._keep(Kept(file.name, file.manifest, (file.layer,), at=record.at))
            return self._save(record) if record.state_version else self._journal(record)
        match record:
            case EventEmitted(agent, index, fingerprint, at, value, schema):
                self.events.append((at, value))
                if record.replaces:
                    self.replaced[self.event_count] = record.replaces
                    self.size += len(record.replaces)
                self.waited_at, self.at_rest = record.waited_at, False
                self.size += weight(record)
                if not schema:
                    return self._journal(
                        Entry(agent, index, fingerprint, OutcomeStatus.OK, b"null", at)
                    )
                self.asked[self.event_count] = schema
                self.size += len(schema)
                self._close_questions(agent, index)  # Changed code may have asked another here.
                self.questions[self.event_count], self.updated_at = replace(record, value=b""), at
            case QuestionAnswered(question, value, digest, at):
                asked = self.questions[question]
                self.message_ids[answer_id(question)] = digest
                self.size += RECORD_BYTES
                return self._from_user(asked, value, at)
            case Delivered():
                value = self.inbox.pop(0)
                self.size -= len(value)
                self.turns += 1
                self.turn_times.append(record.at)
                del self.turn_times[:-TURN_TIMES_MAX]
                return self._from_user(record, value, record.at)
            case Posted(message_id, value, digest):
                self.inbox.append(value)
                digest = message_digest(value) if digest is None else digest
                self.message_ids[message_id] = digest
                self.size += weight(record)
            case Restarted():
                self._restart(record)
            case Upgraded(version, loop_rules):
                again = self.restarts[ROOT]
                args_rules = again.args_rules or self.loop_rules
                self.restarts[ROOT] = replace(again, loop_rules=loop_rules, args_rules=args_rules)
                self.moved_at_rest |= self.at_rest
                self.opened, self.at_rest = replace(self.opened, version=version), False
                self.size -= sum(map(len, self.decided.pop(ROOT, {}).values()))
            case Finished():
                for agent in self._agents():
                    self._forget(agent)
                self._drop_replies(inf)
                self.questions = {}
                self.finished, self.halted, self.suspects = record, "", {}
                self.size += weight(record)
                self.updated_at, self.turn_s = record.at, record.turn_s or self.turn_s
            case Halted(reason, unrun, at, code):
                if not reason:
                    self._postpone(at)
                    self._end_park(at)
                self.halted, self.unrun, self.halted_code = reason, unrun, code
                self.halted_with = record.held
            case Kept():
                self._keep(record)
            case Pinned(agent, index, _, files):
                self.pins.get(agent, {}).pop(index, None)
                if (
                    found := replace(files, added=())
                    if files.manifest
                    else self.kept.get(files.name)
                ):
                    self.pins.setdefault(agent, {})[index] = replace(record, files=found)
            case Rested():
                self.at_rest = self.has_rested = True
                self._drop_replies(inf)
            case Replayed(code, old_rested_at, is_accepted):
                self.opened = replace(self.opened, code=code)
                self._read_old_rest(old_rested_at)
                if is_accepted:
                    self.waited_at, self.at_rest, self.moved_at_rest = -1, False, False
            case Stood(at, True):
                woke_at = self.parks[-1][1] if self.parks else 0.0
                is_in_vain = woke_at > max(self.updated_at, at - _RETRY_S_MAX)
                self.parked_at = self.parked_at or (self.parks.pop()[0] if is_in_vain else at)
            case Stood(at):
                self._end_park(at)
            case ResumeAsked(digest):
                self.resumes.append(digest)
                del self.resumes[:-RESUMES_KEPT]
            case Rebound(binding, change):
                self.binding = None if change == "over" else binding
                self.revoked = change == "revoked"
                self.fence = binding.fence
            case Saved(base):
                saved, self.saved = self.saved | {base: record}, {}
                for entry in self.snapshots():
                    if entry.state_version in saved:
                        self.saved[entry.state_version] = saved[entry.state_version]
                for kept in [each for each in self.kept.values() if each.version == base]:
                    manifest, layers = manifest_in(record.state_version), record.holds.layers
                    self._keep(replace(kept, manifest=manifest, layers=layers))
            case Suspected(agent, index):
                self.suspects.setdefault(agent, {})[index] = record
            case Decided(agent, step, value):
                add_decision(self.decided.setdefault(agent, {}), step, value)
                self.size += len(value)
            case Began(agent, at):
                self.resumed[agent] = at
            case Ticked(at):
                self.updated_at = max(self.updated_at, at)
            case Unheeded(stands):
                self.unheeded = stands
            case Adopted():
                self.adopted = record
            case Left(agent, loose_ends):
                self.leaving[agent] = loose_ends
            case Dropped(through):
                self._drop_events(through)
            case Lent((maker, number), agent):
                old = self.loan(record.object)
                self.loans.setdefault(maker, {})[number] = Loan(agent, old.count + 1, old.saved)
            case Traced():
                self._trace(record)
            case Tallied(usage):
                self.usage = dict(usage)
            case Spilled():
                raise AssertionError("a large record must be read before it is applied")
        return None

    def _agents(self) -> list[str]:
        """Those of which it holds anything, some more than once."""
        asking = (each.agent for each in self.questions.values())
        held = self.journals, self.restarts, self.leaving, self.loans, self.decided, self.suspects
        return [*chain(*held, self.resumed, self.pins, asking)]

    def _restart(self, record: Restarted) -> None:
        agent, carried, loans = record.agent, None, dict[int, Loan]()
        if record.carries:
            changes = decode_changes(record.args)
            carried = changes.applied_to(self.carried.get(agent, NOTHING))
            for number, entry in changes.objects.items():
                old = self.loan((agent, number))
                saved = entry or (old.saved and replace(old.saved, value=b""))
                loans[number] = Loan(agent, old.count + (old.holder != agent), saved)
            record = replace(record, args=b"")
        for child in {*self._agents()} - {ROOT} if record.abandons else ():
            self._forget(child)
        # A cancellation outlives a restart, or the two could race and lose it.
        cancels = [entry for entry in self._forget(agent) if entry.index == CANCEL_INDEX]
        self.restarts[agent], self.at_rest, self.moved_at_rest = record, False, False
        self.size += weight(record)
        if carried is not None:
            self.carried[agent] = carried
            self.size += carried.size
        if loans:
            self.loans[agent] = loans
            self.size += sum(loan.size for loan in loans.values())
        if agent == ROOT:
            self.restart_count, self.parks, self.waited_at = self.restart_count + 1, [], -1
        if record.version:
            self.opened = replace(self.opened, version=record.version)
        for entry in cancels[record.cancels_spent :]:
            self._journal(entry)

    def snapshots(self) -> Iterator[Entry]:
        """The entries whose state a replay may use. Until one has run, also some older ones."""
        lent = [loan.saved for loans in self.loans.values() for loan in loans.values()]
        return (entry for entry in chain(lent, *self.journals.values()) if entry and entry.state)

    def newest_version(self, state_version: str) -> str:
        """Return the version from which a call starts, if the last call left this one."""
        saved = self.saved.get(state_version)
        return saved.state_version if saved else state_version

    def drop_state(self, entry: Entry) -> None:
        """A later snapshot of the same object has committed, so replay never needs this one."""
        self.size -= len(entry.state or b"")
        entry.state = b""

    def loan(self, object: tuple[str, int]) -> Loan:
        return self.loans.get(object[0], {}).get(object[1]) or Loan()

    def _keep(self, kept: Kept) -> None:
        if kept.base and kept.base != self.kept.get(kept.name, Kept("")).manifest:
            return
        if kept.request:
            if kept.request in self.file_requests:
                return
            self.file_requests.append(kept.request)
            del self.file_requests[:-FILE_REQUESTS_KEPT]
        self.size -= RECORD_BYTES * (self.kept.pop(kept.name, None) is not None)
        if kept.manifest:
            self.kept[kept.name] = replace(kept, added=(), base="", request=0)
            self.size += RECORD_BYTES

    def _move_names(self, entry: Entry, holds: Holds) -> None:
        files = Kept(holds.checkpoint, manifest_in(entry.state_version), holds.layers, at=entry.at)
        if files.name:
            self._keep(files)
        name = holds.follower
        if name and (name == files.name or self.kept.get(name, files).follows == holds.object):
            self._keep(replace(files, name=name, follows=holds.object, version=entry.state_version))

    def _save(self, entry: Entry) -> Entry:
        """The entry has an object's new state."""
        if (holds := entry.holds) and holds.sets_a_name:
            self._move_names(entry, holds)
        if entry.lent is None:
            return self._journal(entry)
        old, (maker, number) = self.loan(entry.lent), entry.lent
        self.loans[maker][number] = replace(old, saved=entry)
        self.size += weight(entry) - old.size
        if old.saved is not None:
            old.saved.state = b""  # The log's tail may name it for minutes yet.
        return self._journal(replace(entry, state=None, state_version="", lent=None))

    def _from_user(self, call: EventEmitted | Delivered, value: bytes, at: float) -> Entry:
        self.turn_at, self.turn_s, self.waited_at = at, 0.0, -1
        return self._journal(
            Entry(call.agent, call.index, call.fingerprint, OutcomeStatus.OK, value, at)
        )

    def _trace(self, record: Traced) -> None:
        self.traces.append(record)
        self.size += weight(record)
        self.traced_through = record.through or self.traced_through
        if record.old_at_rest:
            self._read_old_rest(record.through)
        if record.turn_s and record.turn == self.turns:
            self.turn_s = record.turn_s
        self.traces_bytes += weight(record)
        while self.traces_bytes > TRACES_BYTES_MAX:
            self.traces_bytes -= (size := weight(self.traces.pop(0)))
            self.size -= size

    def _read_old_rest(self, as_of: float | None) -> None:
        self.at_rest |= as_of == self.updated_at

    def _close_questions(self, agent: str, index: int | None = None) -> None:
        for number, asked in list(self.questions.items()):
            is_below = f"{asked.agent}.".startswith(f"{agent}.{index}.")  # Its call was replaced.
            if is_below or (asked.agent == agent and index in (None, asked.index)):
                del self.questions[number]

    def _drop_events(self, through: int) -> None:
        through = min(through, min(self.questions, default=through + 1) - 1)
        through = min(through, self.event_count)
        self.size -= sum(self._take_events(through))
        self.size -= sum(size for last, size in self.sealed_events if last <= through)
        self.sealed_events = [run for run in self.sealed_events if run[0] > through]
        self.events_dropped = max(self.events_dropped, through)
        for number in [number for number in self.asked if number <= self.events_dropped]:
            self.size -= len(self.asked.pop(number))
        sealed = sum(map(len, self.sealed_ids)) // old_ids.ITEM_BYTES
        if len(self.message_ids) + sealed > MESSAGE_IDS_KEPT:
            self.sealed_ids = self._forget_ids(are_answers=False), self._forget_ids(True)

    def _forget_ids(self, are_answers: bool) -> bytes:
        """Keep only the latest of one kind. Return the sealed ones among those."""
        ids = [id for id in self.message_ids if id.startswith(_ANSWER_MARK) == are_answers]
        for id in ids[:-MESSAGE_IDS_KEPT]:
            del self.message_ids[id]
            self.size -= RECORD_BYTES
        packed, room = self.sealed_ids[are_answers], max(MESSAGE_IDS_KEPT - len(ids), 0)
        surplus = max(len(packed) // old_ids.ITEM_BYTES - room, 0)
        self.size -= RECORD_BYTES * surplus
        return packed[surplus * old_ids.ITEM_BYTES :]

    def _end_park(self, at: float) -> None:
        if 0 < self.parked_at < at:
            self.parks.append((self.parked_at, at))
        self.parked_at = 0.0

    def _postpone(self, at: float) -> None:
        """A step that has never run takes the time of the resume, or its timers would be spent."""
        for agent, step in self.unrun.items():
            if step == 0:
                self.resumed[agent] = at
            for entry in self.journals.get(agent, [])[max(step - 1, 0) :]:
                entry.at = max(entry.at, at)

    def _journal(self, entry: Entry) -> Entry:
        journal = self.journals.get(entry.agent)
        if journal is None:
            journal = self.journals[entry.agent] = []
        journal.append(entry)
        self.size += weight(entry)
        self.updated_at, self.at_rest, self.moved_at_rest = entry.at, False, False
        if self.suspects:
            self.suspects.get(entry.agent, {}).pop(entry.index, None)
        if self.pins and (pins := self.pins.get(entry.agent)) is not None:
            pins.pop(entry.index, None)
            if not pins:
                del self.pins[entry.agent]
        if self.questions:
            self._close_questions(entry.agent, entry.index)
        if entry.timing is None:
            if entry.index == CANCEL_INDEX and entry.fingerprint and entry.agent == ROOT:
                self.size += RECORD_BYTES * (cancel_id(entry.fingerprint) not in self.message_ids)
                self.message_ids[cancel_id(entry.fingerprint)] = None
            child = f"{entry.agent}.{entry.index}"  # if this is a child's result
            if child in self.journals:
                self._keep_replies(self.journals[child], entry.at - ENDED_S)
            self._forget(child)
        elif pool := entry.pool:
            self.usage[pool] = with_step(self.usage.get(pool, UNUSED), entry.timing)
        return entry

    def _keep_replies(self, journal: list[Entry], since: float) -> None:
        """Take them out of a journal that is about to be forgotten."""
        start = len(journal)
        while start and journal[start - 1].at >= since:
            start -= 1
        for place, entry in enumerate(journal[start:], start):
            if entry.label is not None and 0 < len(entry.value) <= _LAST_REPLY_BYTES_MAX:
                entry.value, journal[place] = bytes(entry.value), replace(entry)
                self.last_replies[f"{entry.agent}.{entry.index}"] = entry
        self._drop_replies(since)

    def _drop_replies(self, before: float) -> None:
        if kept := self.last_replies:
            surplus = len(kept) - _LAST_REPLIES_MAX
            for place, (future, entry) in enumerate([*kept.items()]):
                if place < surplus or entry.at < before:
                    kept.pop(future).value = b""

    def _forget(self, agent: str) -> list[Entry]:
        journal = self.journals.pop(agent, [])
        if self.suspects:
            self.suspects.pop(agent, None)
        if self.pins:
            self.pins.pop(agent, None)
        if self.questions:
            self._close_questions(agent)
        if self.loans:
            self.size -= sum(loan.size for loan in self.loans.pop(agent, {}).values())
        if self.decided:
            self.size -= sum(map(len, self.decided.pop(agent, {}).values()))
        if self.resumed:
            self.resumed.pop(agent, None)
        if self.leaving:
            self.left += self.leaving.pop(agent, NO_LOOSE_ENDS)
        if len(journal) > LONG_JOURNAL:
            values = chain(map(_VALUE, journal), filter(None, map(_STATE, journal)))
            self.size -= RECORD_BYTES * len(journal) + sum(map(len, values))
        else:
            for entry in journal:
                self.size -= weight(entry)
                entry.value, entry.state = b"", None  # The log's tail may name it for minutes yet.
        if restart := self.restarts.pop(agent, None):
            self.size -= weight(restart) + self.carried.pop(agent, NOTHING).size
        return journal
