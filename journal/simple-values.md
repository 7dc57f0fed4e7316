# Simple values are not read back

**The problem.** 0.4.0 copied each value, wrote it, read it back and walked both in Python. An agent's arguments were walked twice more at each start and replay. Opcode tracing in the rig of `benchmarks/host_cost.py` (16 sessions, 4,000 steps, no I/O) gave nearly half of a step's bytecodes to encoding.

**The change.** `encoding/simple.py` decides once for each type whether it is made of scalars, lists, dicts, optionals, and structs or dataclasses with no code. A value whose parts have just those classes cannot change, so it is handed to msgspec. Any other value takes the whole check, so every refusal keeps its words. On reading, JSON that such a value spells again byte for byte has lost nothing and taken no default. The same proof spares an agent's arguments of any type their second check, since the sender now checks that they are steady.

| bytecodes a step | encoding before | after | all before | after |
|---|---|---|---|---|
| `no-op` | 8,905 | 628 | 19,096 | 10,607 |
| `peak` | 7,548 | 442 | 22,369 | 15,126 |

Those figures are for the test of simple types alone, on writing and reading. The benchmark has no other types.

**Options.** Generated code for each record would still cost bytecodes for each field of each item. The test takes a whole column at a time with `map` and `attrgetter`, so a plan of 1,000 steps costs as many bytecodes as a plan of one. Simply trusting an agent's arguments would have been shorter, but then a deploy that adds a field with a `uuid4` default would pass unseen.

## Generated code after all

Pydantic models, plain dicts, events and a client's messages still took the whole check. Counting bytecodes had also misled us: the column test runs few, but builds a list for each field. So each type now gets one generated function. It covers models with no code of their own, plain JSON, enums, dates, `TypedDict`s and `NamedTuple`s, and collects the notes of unset fields as it goes.

`python benchmarks/values.py`, one run each on a busy machine, for lists of 100. Cells are multiples of the library's own time.

| | write before | after | a client's write before | after | read before | after |
|---|---|---|---|---|---|---|
| models | 66 | 2.4 | 146 | 1.8 | 3.0 | 2.2 |
| models with a field unset | 88 | 6.9 | 96 | 6.4 | 5.3 | 2.6 |
| dataclasses | 4.8 | 2.4 | 125 | 2.5 | 1.0 | 1.0 |
| dicts | 21 | 5.0 | 21 | 4.2 | 1.1 | 1.4 |

On a quiet cluster, a call that sends and gets back 10,000 models fell from 951 to 150 ms, and one with 15 MB of dicts from 4.7 to 2.1 s. Both are medians of three alternate runs, and the second commit also stores large values as blobs.

Journals hold digests of arguments, so the short way must give the same bytes. `tests/workflow/test_simple_values.py` compares the two ways on seeded types and values, with and without stray parts. It caught one mistake: a note names a `NamedTuple`'s field by its position. Reading the old short way showed a bug in it too. A `dict[str, int]` whose first key was `$stoker` was not put in an envelope, so its reader refused it.

## What was not done

**Skipping the check in a replay where the journal has the call's fingerprint** is unsound. An agent can pass a subclass, catch the refusal, and pass the base class, which has the same JSON. A replay would then let the first try through and go another way. The journal would have to record refusals.

**Keeping the value from a message's first check.** That check runs outside the agent's loop, so a validator could give another value there than in a replay. For simple types it would be sound, but both checks are already cheap.

Models with validators, aliases or `extra="allow"`, and types that hold themselves, still take the whole check.

## Which types are simple

The check only looks at types, and costs a few times as much as writing the JSON, if the annotation is made of these:

- plain JSON, `Literal` texts, enums, UUIDs, dates, and times that are naive or in UTC
- lists, tuples, dicts with text keys, optional values, and unions of scalars
- dataclasses, structs, `TypedDict`s and `NamedTuple`s with no `__post_init__`
- Pydantic models with no validators, serializers, aliases or private attributes. Bounds such as `Field(le=5)` are fine

Any other value is read back and compared, which takes about 50 µs for each record. So is one of a type that holds itself.
