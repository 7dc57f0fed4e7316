# A prompt that a server refused in a sub-agent failed the session

**Who found it.** A tester of the connectors. Release 0.5.0 did not have it.

**How it showed.** A content filter answered 400 inside `Agent.as_tool`. The session failed past every `except`, where the framework alone tells the outer model.

**Cause.** An agent is failed when Stoker refuses a tool's result, so that a model does not repeat work that was done. A refusal was known by its kind and its lack of a traceback, and a model server's `BadRequest` has both.

**Fix.** A failure that began in a model call is never such a refusal, since that call has no effect to repeat.

**Cost.** None.

**Test.** `test_a_model_s_refused_request_in_a_sub_agent_is_told_to_the_model` in `tests/integrations/test_as_alone.py`.
