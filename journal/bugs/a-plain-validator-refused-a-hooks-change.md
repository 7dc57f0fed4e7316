# A plain validator refused a hook's change

**Who found it.** A tester of the core.

**How it showed.** A Pydantic AI hook changed a number whose parameter has a `PlainValidator` that adds one. The run stopped with `ConfigError`. In 0.5.0 it ran, because the hook saw the value before it was validated.

**Cause.** A changed value is read again without the app's validators, but plain ones still ran, so the value would not have arrived as the hook left it.

**Fix.** In that read, a number or a text stays as it is if its plain validator gives the same type. Skipping plain validators altogether was the first idea, but they are all that makes some types from JSON. A replay's reads are left as they were, since a serializer may have turned their values back.

**Since replaced.** That fix left out lists and other values. `a-hooks-value-was-converted.md` has the rule that took its place.

**Test.** `test_a_changed_value_is_not_validated_twice` in `tests/integrations/test_hooks.py`.
