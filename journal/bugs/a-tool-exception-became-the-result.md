# A tool's `ToolException` became its result

**Who found it.** A tester of the connectors.

**How it showed.** A tool raised LangChain's `ToolException`. The code that had invoked it got a string, and went on as if the tool had succeeded.

**Cause.** Stoker sets `handle_tool_error`, so that a model can correct its arguments. A failure keeps its class, so that setting caught the tool's own exception too.

**Fix.** Unless the app sets a handler, ours raises a failed call again. Older sessions get this from their first new step.

**Cost.** LangChain does not call `on_tool_error` for an error that a handler raises.

**Test.** `test_a_tool_exception_is_not_taken_for_the_result` in `tests/integrations/test_fidelity.py`.
