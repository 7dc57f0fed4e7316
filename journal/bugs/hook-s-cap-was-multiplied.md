# A hook capped a refund at 5,000 cents, and the tool paid 500,000

**Who found it.** A tester of the frameworks' fixes, by reading them.

**How it showed.** A validator turned dollars into cents. A Pydantic AI hook capped the cents, and the tool got a hundred times the cap. A hook that appended to a default list also changed the function's own default.

**Cause.** Hooks see validated values, and the sandbox validates whatever it is sent. Defaults were handed to hooks uncopied, and were then recognised by identity and not sent.

**Fix.** Hooks get a copy of each default, which is sent if it differs. Before sending a changed value, the agent works out what the sandbox would make of it. If that is another value or a refusal, the run raises `ConfigError` and the tool is not called. Delivering such a value would need a stored form that skips validation, which was not built.

We first guessed that every hook could change a default list, but that test passed on the old code: Pydantic AI copies lists before `before_tool_execute`. It does not before `after_tool_validate`.

**Cost.** Such a hook works alone and stops on Stoker. Validators run once more in the agent when a hook changes something.

**Test.** `tests/integrations/test_hooks.py`.
