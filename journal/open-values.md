# Open bugs in values

Their tests are in `tests/known/test_values.py`.

## A Python client's text for `bytes`, and its dict for `Model | dict`

`send("password")` for `bytes` is read as base64, and `send({"name": "a"})` for `Patch | dict` arrives as a `Patch`. These are, byte for
byte, the requests by which an HTTP client or an older Python client sends bytes and a `Patch`. So the host cannot tell them apart, and the
client does not know the annotation. A message is also stored before its type is known, so the client cannot be asked.

I tried having the Python client put a `literal` note around every plain dict. The dict then stayed a dict, but two things were worse:

- A host of format 2 reads the envelope as the value. `{"dry_run": true}` for a dataclass with defaults arrived as `dry_run=False`, with no
  error. Today only values that need notes are exposed to that; then nearly every message would be.
- The same message from an older client or from `curl` had another digest, so a repeat became a conflict.

Both obstacles have since gone: an old host refuses a request with notes, and a digest overlooks notes that only one try has. So a
client's records now name their class (bugs/a-record-arrives-as-another.md). I still left plain dicts alone. A web server that forwards a
browser's JSON through the Python client means the model by it, gets the model in both releases, and would silently get a dict. Inside an agent, text for `bytes` must stay base64, since that is how a model
spells it in `tool(**call.args)`.

## A future inside a record with validators

Such an argument is checked whole for each call, and all the calls are filled in one step. A validator may look at the future's value and
the rest together, so its work cannot be shared. The check would have to be spread over several steps, which changes when calls start.

## One large value for many calls

An agent that awaits 300,000 times with a `ZoneInfo` and passes the list to eight calls in one step is parked, since their checks take over
40 s. The release of format 2 did that in 2.3 s, and lost the zones. On the same busy machine, such a list took 18 to 24 s as an opening's
argument, a message, one call's argument or a result, and arrived. Plain dates took 2 to 4 s, and 9 s for the eight calls.

The calls cannot share a check, since the agent may change the list between them, and finding that out is another walk of it. Excusing the
checks for ever would let an endless loop hold a worker. Faster notes would only move the limit. None of these was built.

## A shared call's timeout includes the check of its result

The check holds the worker's loop, so its neighbours time out too, and the worker is taken for blocked. Ending only the one call's timer
would not help those, and would cost every shared call one more write to its node. A whole fix checks the result off the loop, where the
app's validators would run in a thread. It was not tried.

## A default that reads a variable

A factory such as `lambda: today[0]` gives another value in a replay if the variable has changed. Factories that read the clock, chance or
the machine are found by running them under a profiler, and the same trace could show that one reads a global. But so does
`lambda: list(DEFAULT_TAGS)`, which is common and steady, and nothing tells the two apart before the variable changes. Storing the defaults
with the message would be sound, but a message is stored before its type is known, and a model's reply before it is read. It would need a
second commit for every such receive. I tried neither.

It cannot make two answers disagree. If the first value reached a call or an event, the replay's differs from the journal and the session
parks, as it does for an agent that reads the variable itself (`test_a_replay_with_another_default_parks_if_the_first_was_passed_on`). If
it reached neither, nobody saw it.

## Copies that share an iterator

`model_copy` gives both models Pydantic's one iterator. Stoker must read it to send either, and cannot rewind it or reach the other model.
Sending the emptied one is refused, but the agent's own code reads it as empty, as it would after `model_dump`. No fix was built.
Finding the other model would take a search of the heap for each such send. Refusing a shared iterator would fail every program that sends
only the copy.

## A model that overrides `model_validate_json`

Its method must run, and uses its class's validator, which splits text for `str | Iterable[Part]` into characters. The value is refused
unless its writer knew the class and marked it `literal`. Reading all such types as Python data was tried, and gave wrong answers
(`bugs/an-iterable-changes-how-other-fields-are-read.md`).

## A repeat after a class has been renamed

A request's digest covers its notes, and those name its classes and their modules. Leaving the names out would take `Reject` for a repeat of
`Approve` with the same id and fields, which is worse than a false `Conflict`. Leaving out only the module would mend a class that has
moved, and was not tried. Its test is in `tests/known/test_clients.py`.

## `next` on an `Iterable` field

The field is a list that must also answer Pydantic's `next`, which it cannot tell from the app's. So a loop after `next` sees the first item
again. I tried making a loop go on from that cursor, but a union's abandoned pass then lost items, and the rewinding that mends that is also
set off by `list()`. A plain list fails loudly here, but writes hidden fields, and Pydantic's own iterator loses items. Both are worse.

## What the notes of an event's classes get wrong

They cannot tell a validator's conversion from a union's mistake, and once places are merged they confuse one field with another. The walks
that take all notes follow every path of a graph, also where a serializer writes only names. No fix was tried for these.

Two wrong answers are left after `bugs/enums-and-root-models-pass-the-check-of-members.md`:

- **A one-sided `RootModel` around a field or key named `root`.** A note spells both steps alike. Taking either for the other would refuse a
  sound `Tree | Node`, where `Tree.root` holds a `Node`, so such a note is checked only as it is spelt.
- **A tuple such as `tuple[Approve | Reject, Reject | Approve]`.** The two mistakes leave the counts as they were. Naming positions would
  refuse a reader that sorts the items, and refusing whenever each fits the other's class would refuse sound lists. Neither was built.

## More on `Iterable` fields

A tester found this on real processes. No fix was built.

`while batch := list(islice(job.rows, 2))` never ends, since the field is now a list. It is a cost of
`bugs/an-iterable-field-arrives-empty.md`, and 7b4c84e does not have it.

No object can serve both kinds of program. A batch and a search that stops early make the same calls: `iter`, and `next` a few times. The
loop that follows must go on from there after the batch, and start again after the search. Going on is Pydantic's way, but then a validator
that sums the field leaves it empty (`test_a_validator_does_not_use_up_a_clients_items`).

## An iterator that a validator returns

Making it a list stopped a client from sending it empty. A tester then showed that it gains the faults of `next` above, and loses attributes such as
`fieldnames`. Converting it only when it is sent failed 32 tests. We kept the fix, since the empty field takes less to trigger.

A `map` or a `filter` that the app has read cannot be told from an empty one, and refusing all empty ones would fail every filter that
finds nothing. A serializer that draws the items itself and writes them as text is not seen either. An agent's own second use is fixed
(`bugs/an-agent-sends-a-validators-iterator-empty.md`).

One with far more items than its JSON stays an iterator, so a second loop finds it empty, as in 7b4c84e. Listing it whole was tried, and
filled a worker's memory when it was endless (`bugs/a-validators-endless-iterator-is-read-for-ever.md`).

## What an event leaves out

An event has no type of its own, so nothing is compared when it is emitted, and leaving a field out is often the point. Its JSON lacks an
attrs class's `_x`, an excluded field, and one that `exclude_if` drops. A reader that has such a field gets the default. It is refused where
that is surely wrong (`bugs/a-one-way-alias-is-read-as-the-default.md`). Refusing the rest would fail every reader whose default is right,
and a note with the value would publish what the class hides. Neither was built.

## Text for `Decimal | str`

A tester of clients emitted `Cell(value="007")`, and `next_event(Cell)` gave `Decimal(7)`. A union of text with a UUID, a date, a duration, a
path or bytes does the same, and so does the release of format 2. Reading JSON, Pydantic takes the first member that fits. Other doors read a
value back and then mark it `literal`, but an event has no type to be read back as.

We tried a note that counted the text in such fields, with a reader that read the event again as `literal` if it found less. That broke sound
events, and was undone (`bugs/one-text-changes-a-whole-event.md`). Marking every such event `literal` would turn the `Decimal` in
`[Decimal("1.5"), "unknown"]` into text, and a trial in the agent would run validators at each `emit`. A sound fix needs a note that settles
one place and leaves the rest of the event alone. It was not built.

`{"value": "007"}` over HTTP is also how an HTTP client or an older Python client sends a `Decimal`, so the host cannot tell which was meant.
Keeping it text would change what those clients' numbers arrive as.

## A field that is written where an `AliasPath` begins

`user: str = Field("nobody", validation_alias=AliasPath("user", "login"))` is written as `{"user": "ann"}`, and that is read as the default.
Refusing it also refused an API's `{"user": null}` (`bugs/a-path-that-ends-early-is-refused.md`). The JSON does not say whether `null`, a list
or a dict is the field's value or the start of its path. Guessing from its shape was not tried.

## A Pydantic dataclass with aliases, across the upgrade

Since dc7c418 such a class is written by its aliases, and before that by its names. A message that an older session receives as that class is
fixed (`bugs/an-older-session-drops-aliased-fields.md`). If it has no type or another class, the host does not know the aliases, and the client
does not know the session's rules. The client's notes would have to give each alias's name, which changes what is stored. That was not built.

An older session's events and an older client's messages have the names, and are refused unless the class has `populate_by_name`. The tester
also saw an older session's codec refuse a `timedelta` of over a year, or a field's serializer, in a Pydantic dataclass. No fix was tried for
these refusals.

## What the last tester of dataclasses found

Each was shown on real processes, and has a test in `tests/known/test_dataclasses.py`. No fix was tried, since no tester would have had time for it.

- **An aliased Pydantic dataclass inside one with no aliases** still reaches an older session with its defaults. `_aliased_dataclasses` uses `types_within`, which stops at Pydantic's classes.
- **The fix for older sessions made three things worse.** `EarlierCodec.receive` reads such a message with the new checks and writes it anew. So an unknown field is refused, a deploy that drops a field parks the replay, and a model beside the dataclass has all its fields set. The fix stays, because without it every aliased field silently took its default. Messages that either earlier release stored have no notes and never take that path: 468 of their sessions replayed as they ran.
- **An older session refuses Pydantic's spelling** of a `timedelta` of a year or more, or of a field with a serializer. The client now writes such a dataclass with Pydantic, and the old rules read it with msgspec. The root of all three items is that the client does not know which rules its session has.
- **The twin of a plain dataclass** is built from the names of its fields, so it loses an alias that it inherits. That refusal came with the twin. Under a `TypedDict`, the comparison sees only a `dict` as the holder, and so finds no config.
- **`bytes` in a Pydantic dataclass** makes the checks assume that msgspec reads it, but inside a model Pydantic does.
- **An iterator in an event's field of type `Any`** is used up, probably by `is_written_as`, before the notes are applied. The previous release kept it.

## Settled

[Four rules](value-contracts.md) closed all of these but one, which is now a limit of sessions of rules 1 and 2: they can refuse a Pydantic dataclass with a serializer or a long `timedelta`. The tests are in `tests/workflow/test_value_contracts.py`.
