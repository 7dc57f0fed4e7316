# An approved call ran with a denied call's arguments

**Who found it.** A tester of the connectors. It was a regression of [the fix for approvals](tool-ran-without-approval.md).

**How it showed.** In Pydantic AI, a person denied `Patch(name, email=None)` and approved `Patch(name)`. The tool got the first, and erased the address.

**Cause.** The sandbox is sent what the model wrote, which was looked up by the completed value with `==`. A denied call's entry stays in the list, and equality ignores unset fields, zones and a decimal's digits.

**Fix.** Values are matched by the digest of all that they hold, which now covers which fields are set. A value that has no digest must be the very object that the hooks were shown. The newest entry is tried first.

**What I turned down.** A call's id would be the natural key, but the framework does not give it to a validator.

**Cost.** A digest of each argument when it is completed, and again when it is sent.

**Test.** `test_a_call_does_not_get_the_equal_arguments_of_a_denied_one` in `tests/integrations/test_as_alone.py`.
