# A tool ran without the approval that its framework asks for

**Who found it.** A tester of the frameworks.

**How it showed.** A policy held calls on the production database. The model left that argument to its default, or wrote it in capitals for a validator to lower, and the table was dropped unasked.

**Cause.** The frameworks got a schema and no validator. The policy judged the raw arguments, and the sandbox completed them afterwards.

**Fix.** The agent completes the arguments with the tool's own signature. The Agents SDK is told when that changes anything, and then asks a person, as for its own tools. Pydantic AI gets the completed arguments as its validator's result. Sending those on would apply a validator twice, so the sandbox is sent what the model wrote, unless a hook has changed it. Wrapping the policy function was rejected, because it would miss a policy that is set later.

**Cost.** Validators also run in the agent. The SDK asks only a private class of its own, which we now subclass. Sessions that began on 0.5.0 or earlier keep the old behaviour, so that they replay.

**Test.** `tests/integrations/test_as_alone.py` runs each program alone, on Stoker and with replays.
