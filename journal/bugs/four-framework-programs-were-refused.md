# Four programs that work alone were refused

**Who found it.** A tester of the clients, who ran small programs alone and on Stoker.

**How it showed, and the causes.**

- Pydantic AI's `timeout=httpx.Timeout(...)` raised, since only a number was taken.
- LangChain's `bind(response_format=Class)` raised, since a class is not JSON.
- `with_structured_output` refused JSON in a block of Markdown. We do not use LangChain's parser, which would complete JSON that was cut short, and had lost this along with that.
- Through the gateway, a streamed Responses call with `output_version="v0"` got a 400 on its second turn. That version keeps one reasoning item, and joins the texts of two, so two seals came back as one.

**Fix.** The timeout's `read` limit is used. The class becomes a JSON Schema, and the reply has `parsed`. A closed block is read, and an open one is still refused. Joined seals are split at their prefix, which base64 cannot contain.

**Cost.** None. The first three hold for new sessions only, since an older agent may have caught the refusal.

**Test.** Three in `tests/integrations/test_fidelity.py`, and `test_langchain_s_older_output_joins_two_seals_and_both_are_read`.
