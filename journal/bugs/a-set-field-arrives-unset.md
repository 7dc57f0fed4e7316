# A field that was set to None arrived unset

**Found by** following a tester's lead that nobody had reproduced.

**How it showed.** Many models drop `None` when they are written, by a `model_serializer` or by `exclude_if`. `Patch(email=None)`, which
means "clear the address", then arrived at every door as `Patch()`, which means "leave it". There was no error.

**Cause.** Notes named only the unset fields, on the belief that the JSON has all the others. The comparison likewise looked only for
unset fields that came back set.

**Fix.** A note's `given` names the set fields that the model's class may leave out. The comparison now looks both ways, so a field that
an outer model's serializer drops, which no class can foretell, is refused by name.

I first thought of only refusing. That would have broken every program whose SDK passes `tool_calls=None` to such a model.

**Tests.** The two on set fields in `tests/workflow/test_validators.py`.

**Cost.** Such models carry a few more bytes of notes.

**What the first fix got wrong.** A tester showed that the refusal for an outer serializer failed ordinary tools after their effects. A value
that fails its comparison is already tried once more, and that try now names every set field, so these arrive whole.
