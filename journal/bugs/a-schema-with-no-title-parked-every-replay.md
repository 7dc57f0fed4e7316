# A schema with no title parked every replay

**Who found it.** A tester of the frameworks.

**How it showed.** A LangChain agent whose `response_format` was a JSON Schema with no title parked for good at its first replay.

**Cause.** LangChain names such a schema with `uuid4`, and sends that name in each request.

**Fix.** `integrations/schema_names.py` names it by a digest of the schema.

**Cost.** It wraps a private class of LangChain's.

**Test.** `test_a_schema_with_no_title_has_the_same_name_at_each_replay` in `tests/integrations/test_replays.py`.
