# A sandbox with other parameters failed a call

**Who found it.** A tester of the earlier fix for missing tools.

**How it showed.** In a rollback, a call reached a sandbox whose tool lacked one of its parameters, and failed with `BadRequest`.

**Cause.** A sandbox handed a call back only if it lacked the whole tool.

**Fix.** A host checks every call's names against its own code, so names that do not fit in a sandbox show that a deploy is under way. The sandbox hands such a call back, also for a missing argument and for a constructor's.

**Cost.** None for a call that succeeds. The call waits for as long as the nodes' code differs.

**Test.** `test_a_sandbox_with_other_parameters_fails_no_call` in `tests/host/test_changed_code.py`.
