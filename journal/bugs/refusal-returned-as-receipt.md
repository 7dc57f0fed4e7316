# A refusal was returned as a tool's result

**Who found it.** A tester of the frameworks.

**How it showed.** A graph's node passed 1250.0 for an `int`. Nothing was charged, the refusal's text became the receipt, and the order shipped.

**Cause.** `handle_tool_error` was on for every caller, though it was meant for models.

**Fix.** Only a call with a tool call's id gets the text. Any other raises `BadRequest`.

**Cost.** None. Sessions that began on 0.5.0 or earlier keep the old behaviour, so that they replay.

**Test.** `test_bad_arguments_are_raised_to_code_that_calls_a_tool`.
