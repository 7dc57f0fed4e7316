# A hook's value was converted on its way to the tool

**Who found it.** A tester of the core, who compared 24 changes by hooks with Pydantic AI alone.

**How it showed.** A hook set `2`, and the tool got `2.0`. A `Decimal` was rounded again, and a text became a member of an enum. Seven other changes stopped the run with `ConfigError`, among them a subclass, a private attribute and a list under a `PlainValidator`. That last one ran in 0.5.0.

**Cause.** A changed value travelled as JSON, and the parameter's type read it. Three fixes had each taught that read to skip one more kind of validator, and the check of what would arrive used `==`.

**Fix.** There is one rule: the tool gets the very value. If the usual way gives a value with the same digest, it is used. Otherwise the value travels as an object's snapshot does, which runs none of the app's code. The rules for secrets, zones and plain validators are deleted.

A snapshot names modules, and a deploy renames those to keep an earlier version, which would have changed the call's fingerprint. So the tool's module and the annotation's classes go without their modules' names. That also finds classes that were defined in a function.

**A wrong guess.** We took the tester's refused bytes for a hook's fault. Stoker refuses the model's text for a `bytes` parameter before any hook runs, by the rules of `docs/values.md`.

**Cost.** In 0.5.0 a hook saw JSON and could leave JSON, such as the text of a date. The tool now gets that text, as it does without Stoker, so such hooks must change. Sessions that 0.5.0 began still have their hooks' JSON read. If a value has a class from some third module, and a deploy renames that module, the session parks.

**Test.** `test_the_tool_gets_the_very_value_that_a_hook_left` and its neighbours in `tests/integrations/test_hooks.py`.
