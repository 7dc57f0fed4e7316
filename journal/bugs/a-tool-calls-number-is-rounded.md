# A model's number was rounded on its way to a `Decimal`

**Found by** a tester of clients.

**How it showed.** A model called `pay` with `1.234567890123456789`. In the documented loop, `tools[call.name](**call.args)`, the tool got
1.2345678901234567.

**Cause.** `args` does not know the tool, and read every such number as a float.

**Fix.** A number that a float cannot hold is a `LongNumber`, a float that remembers its text. Where it becomes a `Decimal`, the text is
sent. Returning a `Decimal` from `args` was simpler, but would refuse twenty digits of pi for a `float`. Making every number remember its
text would keep trailing zeros too, but some libraries refuse a subclass of `float`, so only the numbers that need it are one.

**Test.** `tests/workflow/test_tool_arguments.py`.

**Cost.** Such an argument is checked twice. Sessions of earlier rules get plain floats, as their journals did.

**What that fix got wrong.** Making the subclass rare only made its failures rare: a tester showed `msgspec.convert`, YAML and
`statistics.mean` failing on the odd reply. The subclass is gone. The number is a plain float, and `encoding/digits.py` keeps its text by
its identity for as long as its agent runs. A model that the agent builds itself from `args` gets the float, as in any Python program.
