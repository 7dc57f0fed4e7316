# A model's long number was rounded when it was a dict's key

**Found by** a tester of values, as a lead.

**How it showed.** An agent passed `{call.args["price"]: 1}` for `dict[Decimal, int]`. The model had written `1.234567890123456789`, and
the tool got 1.2345678901234567. The same number as a value or in a set arrived whole, and so did keys that were text or `Decimal`s.

**Cause.** The walk that finds such numbers (`encoding/digits.py`) left out a dict's keys.

**Fix.** That walk, and the one that spells them anew, now cover keys.

**Test.** `test_a_models_number_keeps_its_digits_as_a_key` in `tests/workflow/test_tool_arguments.py`.

**Cost.** None for an agent that has read no such number. Two numbers that round to one float are still one key, since Python merges them
before Stoker sees the dict.
