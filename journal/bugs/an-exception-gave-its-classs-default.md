# An exception's attribute gave its class's default

**Who found it.** The author of [exception classes](../exception-classes.md), who listed it as a limit.

**How it showed.** A tool raised `OSError(ENOSPC)`, and a framework's agent read `errno` as `None`. A class with `status = 500` gave 500 for a 429.

**Cause.** No attribute was stored, because they often hold a request with its credentials.

**Fix.** Numbers, booleans and `None` are stored, and so is short text that the message shows anyway. For any other attribute that hides a default, the name is stored, and reading it raises an error that names the fix.

**What is left.** A built-in class's attribute that is not stored, such as `SyntaxError.text`, is still `None`. Python reads those to print a traceback, so they must not raise.

**Cost.** A few bytes in a failure. Stored failures have no attributes, so they replay as before.

**Test.** `test_an_error_s_attribute_is_kept_or_says_that_it_is_lost` in `tests/integrations/test_fidelity.py`.
