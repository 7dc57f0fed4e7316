# Pydantic's rules were ignored, and bytes arrived as their base64

**Found by** a tester of values.

**How it showed.** -500 passed `PositiveInt`, a reply of 99 passed `le=5`, and a Pydantic dataclass held a `FieldInfo` for a default. Under
`bytes | Link`, `b"hello"` arrived as `b"aGVsbG8="`.

**Cause.** msgspec was given whatever it accepted, and it passes over metadata that it does not know. What it refused went to Pydantic
whole, though msgspec had written it.

**Fix.** `encoding/reading.py` gives msgspec a copy of the annotation in which each of Pydantic's parts is a class of its own, which a hook
reads with Pydantic. Outside models both read bytes as base64.

Giving the whole annotation to Pydantic would have been shorter. But it cannot read a struct, a chat or, before Python 3.12, a
`typing.TypedDict`, and it ignores `msgspec.Meta`: the same bug the other way round.

**Tests.** The rules in `test_it_is_refused_by_name`, and the bytes in `test_it_arrives_whole`, in `tests/workflow/test_doors.py`.

**Cost.** Such parts are parsed twice. A Pydantic dataclass now writes its bytes as a model does, as text.

**What the first fix got wrong.** A tester sent `File(b"password")`, a Pydantic dataclass, between releases. Handing the class to Pydantic
had changed its bytes from base64 to text, and nothing in a message says which it is, so each side misread the other without a word. That
part is undone: outside a model, msgspec reads the fields of such a class, and its constructor then runs Pydantic's rules. As before rules
3, its keys are its fields' names, and its validators see values that already have their types. Also, a `pattern` with a look-ahead, which
msgspec had ignored, made Pydantic reject the annotation. Python's `re` now takes those. Tests:
`test_a_pydantic_dataclass_spells_bytes_as_it_did_under_earlier_rules` and `test_a_pattern_may_look_ahead`, in
`tests/workflow/test_ordinary_values.py`.
