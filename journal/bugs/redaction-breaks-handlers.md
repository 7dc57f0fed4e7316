# Blanking secrets broke an app's own log handler

**Found by** a tester of sandboxes.

**How it showed.** Logging failed the call if a subclass of `StreamHandler` formatted to a dict or had no `stream`.

**Cause.** The wrapper of `StreamHandler.format` assumed both.

**Fix.** It changes only text that goes to a standard stream.

**Test.** `test_a_handler_may_format_to_a_dict_and_have_no_stream`.

**Cost.** None.
