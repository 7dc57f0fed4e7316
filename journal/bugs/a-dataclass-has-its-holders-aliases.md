# A plain dataclass inside a model with an `alias_generator` was refused

**Found by** a tester of values. The refusal was a regression from 7b4c84e.

**How it showed.** A camelCase model had `home: Address`, a plain dataclass. A client's value was refused: "a Address has no field
'zipCode'". If the aliases were only for writing, `next_event` silently gave the field its default, as it does in 7b4c84e.

**Cause.** Pydantic hands a model's config down to a plain dataclass, but the checks of keys knew only a class's own aliases.

**Fix.** The comparison finds the config that is in force, and takes the keys from a twin of the dataclass that Pydantic builds under it. So
Pydantic still works out the aliases.

**What the fix broke.** A second tester found that the twin lacked the dataclass's own `extra="ignore"`, so a tool that returned an API's dict
with one more key failed its session. The twin now keeps that choice.

**Test.** `tests/workflow/test_aliased_dataclasses.py`.

**Cost.** A key that Pydantic does not read there is now refused, where the field took its default. An alias that such a dataclass declares in
its own `Field` is still not known, so a client's value with it is still refused, and a dict with the field's name gives the default. No fix
was tried for that.
