# Simple values are not read back

**The problem.** 0.4.0 copied each value, wrote it, read it back and walked both in Python. An agent's arguments were walked twice more at each start and replay. Opcode tracing in the rig of `benchmarks/host_cost.py` (16 sessions, 4,000 steps, no I/O) gave nearly half of a step's bytecodes to encoding.

**The change.** `encoding/simple.py` decides once for each type whether it is made of scalars, lists, dicts, optionals, and structs or dataclasses with no code. A value whose parts have just those classes cannot change, so it is handed to msgspec. Any other value takes the whole check, so every refusal keeps its words. On reading, JSON that such a value spells again byte for byte has lost nothing and taken no default. The same proof spares an agent's arguments of any type their second check, since the sender now checks that they are steady.

| bytecodes a step | encoding before | after | all before | after |
|---|---|---|---|---|
| `no-op` | 8,905 | 628 | 19,096 | 10,607 |
| `peak` | 7,548 | 442 | 22,369 | 15,126 |

Those figures are for the test of simple types alone, on writing and reading. The benchmark has no other types.

**Options.** Generated code for each record would still cost bytecodes for each field of each item. The test takes a whole column at a time with `map` and `attrgetter`, so a plan of 1,000 steps costs as many bytecodes as a plan of one. Simply trusting an agent's arguments would have been shorter, but then a deploy that adds a field with a `uuid4` default would pass unseen.

**What is left.** Pydantic models are still read back and compared by their sender. A message for a waiting `receive` is checked before it is stored and again when it is taken, since a queued one has had no check and the journal does not say which it was. For a simple type both checks run in C.
