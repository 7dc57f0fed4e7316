# Parts of an MCP result were dropped in silence

**How it showed.** A server answered "Found 2 rows", with the rows in `structuredContent`. The model saw only the summary. Reading the protocol's types showed three more losses: a link's name and description, the URI of a resource with text, and an error's `data`.

**Cause.** Structured content was shown only if there was no other part, since the protocol asks servers to repeat it as text. Many do not.

**Fix.** `mcp_results.py` shows or names every part. Always appending the JSON would double the tokens of every server that follows the protocol, so it is left out when a text parses to the same data. That includes the SDKs' `{"result": ...}` wrapper, and a list that is given as a text for each item. The comparison is of JSON, because in Python `true` equals `1`. A wrong verdict can only repeat data.

Results are saved as text, so a live session replays the results that it had.

**Test.** `test_structured_data_is_shown_once` and `test_every_other_part_is_shown_or_named`.
