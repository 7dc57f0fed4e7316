# Structured output was None for a cut or refused reply

**Who found it.** A tester of the frameworks.

**How it showed.** A session ended with "Allergies: None".

**Cause.** LangChain's parsers of tool calls give None when a reply has no well-formed call.

**Fix.** Every method raises `OutputParserException` for a refusal, a cut reply or a missing call. The default method stays, since not every server takes a JSON Schema.

**Cost.** Code that tested for None must catch the error. Sessions that began on 0.5.0 or earlier keep the old behaviour, so that they replay.

**Test.** `test_structured_output_is_whole_or_raises`.
