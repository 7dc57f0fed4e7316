# A file with the default detail was refused

**Who found it.** A tester of the gateway's fixes.

**How it showed.** A Responses request whose `input_file` had `detail: "auto"` got a 400. Release 0.5.0 accepted it.

**Cause.** The gateway had begun to refuse inner fields that it does not pass on, and did not know this one.

**Fix.** `auto` is the default and asks for nothing, so it is accepted.

**Cost.** `low` and `high` are still refused, since they would not be passed on.

**Test.** `test_a_file_may_ask_only_for_the_default_detail` in `tests/gateway/test_exactness.py`.
