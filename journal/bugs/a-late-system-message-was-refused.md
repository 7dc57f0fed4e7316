# Strict templates refused a system message in mid-chat

**How it showed.** Claude Code sends a system message after the user's and after tools' results, and Codex sends developer items. Recent Qwen templates raise "System message must be at the beginning", so every such request got 400. vLLM and SGLang repair that on their own Messages routes, but Stoker calls the chat route.

**Options.**

| Option | Verdict |
|---|---|
| Move each one into the first system message | It changes the start of the prompt at every turn. vLLM's pull request 56520 reports 4.3M of 5.0M tokens prefilled again for that reason |
| Always turn it into a user's text, in the gateway | It needs no extra requests. But models that can read a late system message would lose it, stored idempotency keys would no longer match, and chat completions and agents' own chats would stay broken |
| Repair it where it stands, once a server has refused it | Chosen |

**Fix.** `fold_instructions` is one more of the repairs of a refused chat. The text joins the user's message or tool's result before it, or else the one after it. A message of its own would break templates whose roles must alternate, and Qwen's takes a user's message for a new question and drops the reasoning before it. A folded chat begins with the folded chat of the request before, so the cache hits.

**Cost.** As with every repair, each call sends the original twice as well, which the template refuses before any prefill. A template that drops a late system message without an error is not noticed. This ran against mocks, and not against Claude Code or a Qwen model.

**Test.** `test_late_system_messages_are_folded_in_place_once_refused`.
