# A finished tool was told to the model as failed

**Who found it.** A tester of the frameworks.

**How it showed.** Stoker refused a refund's result after the refund. The model read that an error had occurred, and refunded again.

**Cause.** Stoker's refusal was handled like the tool's own exception.

**Fix.** The refusal fails the agent. Raising it is not enough, since `as_tool`, `function_tool` and retry middleware catch everything, so it is also raised from a callback of the loop. A refusal is told from a tool's own `BadRequest` by the last file of its stored traceback.

**Cost.** The agent cannot catch it. Sessions that began on 0.5.0 or earlier keep the old behaviour, so that they replay.

**Test.** `test_a_refused_result_is_not_told_to_the_model_as_a_failure`.
