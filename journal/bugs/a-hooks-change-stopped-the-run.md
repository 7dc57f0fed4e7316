# A hook's change to an argument stopped the run

**Who found it.** A tester of the frameworks' fixes. It was a regression from 0.5.0.

**How it showed.** A Pydantic AI hook changed an argument that held a secret, or that a validator converts. The run raised `ConfigError`, though the program works alone.

**Cause.** A sandbox validated whatever it was sent, so the agent refused a value that would not survive that.

**Fix.** Such a value travels under a marked name (`encoding/validated.py`), and the sandbox reads it without the app's validators. Its secrets travel as text, as the model's own did. A note in the value's envelope was the first idea, but clients may send notes, and could then have skipped validation.

**What the first fix got wrong.** A tester's hook set a field that has `exclude=True`, and the tool got its default. We wrote the value with its serializers, and then compared two such dumps. Now no serializer has a say, and what would arrive must equal the hook's value itself.

**Since replaced.** A private attribute or a value of another type still stopped the run. `a-hooks-value-was-converted.md` has how the marked value travels now.

**Test.** `tests/integrations/test_hooks.py`.
