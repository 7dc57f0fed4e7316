# A sandbox with old code failed the calls of a new tool

**Who found it.** A tester of the operator's tools.

**How it showed.** A release added a tool. A sandbox that the deploy had missed, or that a rollback had reached first, failed its sessions for good with `NotFound`.

**Cause.** The error was committed as the call's result.

**Fix.** It counts as the sandbox's own failure, as a missing version already did, so the call is sent again for free.

**Cost.** The call waits for as long as no sandbox has the tool.

**Test.** `test_a_sandbox_that_lacks_a_tool_fails_no_call` in `tests/host/test_changed_code.py`.
