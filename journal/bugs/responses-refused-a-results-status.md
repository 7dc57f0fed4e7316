# Responses refused a tool result's status

**Who found it.** A tester of the clients. It was a regression from 0.5.0, which dropped the status.

**How it showed.** A `function_call_output` that was `failed`, `incomplete` or `in_progress` got a 400, though the manual says that a failure is passed on.

**Cause.** The fix for dropped fields marked failed results in Messages, and only refused them in Responses.

**Fix.** Each of those statuses becomes a line before the result's text.

**Cost.** None.

**Test.** `test_the_status_of_a_result_in_responses_is_passed_on`.
