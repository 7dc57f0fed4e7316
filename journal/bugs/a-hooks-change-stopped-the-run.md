# A hook's change to an argument stopped the run

**Who found it.** A tester of the frameworks' fixes. It was a regression from 0.5.0.

**How it showed.** A Pydantic AI hook changed an argument that held a secret, or that a validator converts. The run raised `ConfigError`, though the program works alone.

**Cause.** A sandbox validated whatever it was sent, so the agent refused a value that would not survive that.

**Fix.** Such a value travels under a marked name (`encoding/validated.py`), and the sandbox reads it without the app's validators. Its secrets travel as text, as the model's own did. A note in the value's envelope was the first idea, but clients may send notes, and could then have skipped validation.

**What the first fix got wrong.** A tester's hook set a field that has `exclude=True`, and the tool got its default. We wrote the value with its serializers, and then compared two such dumps. Now no serializer has a say, and what would arrive must equal the hook's value itself.

**Cost.** A private attribute that a hook sets stops the run. The value is read up to three times more in the agent. A value of the wrong type also stops the run.

**Test.** `tests/integrations/test_hooks.py`.
