# An unusual field of a reply failed the session

**Who found it.** A tester of the connectors.

**How it showed.** A whole reply with an annotation of type `file` failed a session of the Agents SDK. The SDK alone accepts it.

**Cause.** Stoker validated replies against OpenAI's types, while OpenAI's own client only constructs them.

**Fix.** Replies and their chunks are constructed as that client does it.

**Cost.** An older session that caught this error and went on will take the reply when it is replayed, and parks if its calls then differ.

**Test.** `test_a_reply_may_hold_what_openai_s_types_do_not_list` in `tests/integrations/test_as_alone.py`.
