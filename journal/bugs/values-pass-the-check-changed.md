# Values changed on their way although each was "checked"

**Found by** a tester of values, a tester of clients, and a code review.

**How it showed.** An excluded `Decimal` arrived as its default, NaN in a `compare=False` field or an attrs class as `None`, a `StrEnum` as text,
and `{"query": "wifi"}` under `Options | dict` as an empty `Options`. Private attributes and a `TypedDict`'s extra keys vanished. Beside a
future, almost nothing was checked.

**Cause.** The check was three heuristics behind `back != value`. A class decides what `==` means, so whatever it ignores was never looked
at. `_differs` knew four scalar types, and plain data was allowed to become anything. Beside a future a fourth heuristic split the
annotation by hand, and gave up on unions, generics and models.

**Fix.** `encoding/comparing.py` walks the sent and the decoded value together, by exact type and attribute by attribute. Plain data may
take its annotated type unless a union allows it as it is. A value with futures is copied when the call is made, and is encoded and
compared whole once they have values (`encoding/holes.py`). `encoding/values.py` is frozen for rules 1 and 2.

Where Pydantic's JSON mode picks the wrong member of a union ("007" for `Decimal | str`), there is one more try, in its Python mode. The
comparison judges that try too, so it cannot make anything worse.

**Tests.** `tests/workflow/test_doors.py` sends each kind through seven doors. `test_random_values.py` draws annotations and values from
seeds, and judges them with a function that shares no code with the comparison.

**Cost.** A walk in Python of every value that is not plain JSON. Measured once, on a loaded machine, to write and check (rules 2, then 3):
a small dict 0.8 and 8 µs; one dataclass 2 and 8 µs; one model 9 and 18 µs; 100,000 plain dicts 0.09 and 0.26 s; 100,000 dataclasses 0.11
and 0.57 s; 100,000 models 1.0 and 2.2 s. An agent may run for 5 s between awaits, so a value of several hundred thousand records can now
park an agent that it did not park before. Some programs are newly refused: see docs/values.md.

**What went wrong on the way.**
- The first version took 3.1 s for those dataclasses. Comparing `marshal.dumps` of two parts proves exact types at C speed, and writing
  each value once instead of twice, with the collector held, gave the rest.
- I expected `validate_python(strict=True)` to prefer a dict to a model. Pydantic prefers the model in every mode, so a union's dict
  members are tried first by hand.
- Exact types refused ordinary Pydantic: `Page(item=x)` for `Page[Item]`, an enum default under `use_enum_values`, and a dump with
  computed fields. None was among the known bugs; a list of everyday idioms found them.

**Left.** Text given for `bytes` is read as base64. That is how a model's tool call and an HTTP client spell bytes, and neither
`**call.args` nor the wire says where a string came from.

**What the first fix got wrong.** A tester found plain data refused because its type's validator removed repeats, lower-cased a set, moved a
time to UTC or sorted models. Only decorated validators counted as a type's own code. `Annotated` rules and text settings now count too,
but may not lose a dict's key. A first agent could not return the dict of `Model | dict`, since a result has no notes to say that it was
one. Its client gets plain JSON, so it is now checked as if it had. Tests: `test_a_types_rules_may_change_plain_data` and
`test_a_first_agent_may_return_the_dict_of_a_union`, in `tests/workflow/test_ordinary_values.py`.
