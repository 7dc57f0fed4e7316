# LangChain's `extra_body` was sent as one field

**Who found it.** A tester of the clients.

**How it showed.** `bind(extra_body={"top_k": 3})` reached the engine as a field named `extra_body`, so `top_k` had no effect. `extra_headers` went into the body.

**Cause.** OpenAI's client reads those options, and LangChain's model on Stoker does not go through it.

**Fix.** They are read as that client and the other two integrations read them.

**Cost.** None. Sessions that 0.5.0 began send what they sent, since their journals hold it.

**Test.** `test_langchain_s_extra_body_is_sent_as_fields_and_its_headers_are_not`.
