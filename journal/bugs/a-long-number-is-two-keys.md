# A dict lost an entry if one long number was a key twice

**Found by** a tester of values, as a lead. It was a regression of `a-long-number-is-rounded-as-a-key.md`.

**How it showed.** A model wrote `1.234567890123456789`. An agent passed `{call.args["price"]: 1, "1.234567890123456789": 2}` for
`dict[Decimal, int]`, and the tool got only the second entry.

**Cause.** The float is spelt anew as text, which merged the two keys. That came after the first comparison, which saw the rounded key, and
before the second, which saw one key.

**Fix.** `records.with_keys` refuses to merge keys, so the call is a `BadRequest`, as for any two keys that would become one. Its only other
caller gives times their zones, and had its own check. A set still merges the two, which loses nothing, since they are one `Decimal`.

**Test.** `test_a_number_that_is_a_key_both_as_itself_and_as_text_is_refused` in `tests/workflow/test_tool_arguments.py`.

**Cost.** None.
