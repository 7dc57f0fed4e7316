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
