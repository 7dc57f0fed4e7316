# One tenant could time another's prompts through an agent

**Found by** a tester of the clients. The docs listed it as a limit.

**How it showed.** On an engine with salts, a tenant whose agent passes its text to a model got a quick answer for a right guess at another tenant's prompt.

**Cause.** Only gateway calls were salted by default, on the theory that only there does a client write the whole prompt. A client needs to write only the part that it is guessing.

**Fix.** With two tenants, every call is salted. That deleted the list of versions that were treated apart.

**Cost.** Tenants no longer share a cached system prompt, so each server holds one for each tenant that uses it. On an engine without salts, workflow calls no longer report cached tokens. Neither was measured.

**Still open.** An engine without salts serves both tenants from one cache, and all tenants share one space of ids. Both are in `tests/known/test_tenants.py`.

**Test.** `test_an_agent_s_prompts_are_salted_too` in `tests/host/test_core.py`.
