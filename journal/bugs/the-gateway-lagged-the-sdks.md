# The gateway generated a reply for `prewarm`, and refused forms that an engine could serve

**How it showed.** `prompt_cache_options` was listed among the fields that change no answer, but openai 3.80 has put `prewarm` in it. The gateway generated and billed a whole reply. Six other forms of that SDK and of anthropic 2.25 got 400 or 404.

**Fix.** I went through both SDKs' lists of input items and blocks, and translated those that need no provider's servers.

| Form | Decision |
|---|---|
| `prewarm`, `max_tokens: 0` | Engines refuse a limit of 0, so one token is made and hidden |
| Thinking `between_tools` | Clients use it as "off" on models that refuse `disabled`, so it is `none`. Switching the effort after each tool's result would change the start of some templates' prompts |
| Tools that are added, removed or found | Chat templates have one list of tools, so it is the list as of the last item |
| Compaction | The model is asked for a summary, with the tools still listed and `tool_choice` of `none`, so the cached prompt is reused. The summary travels in the item, since the gateway stores nothing. A cut or empty one is an error, because the client would throw its chat away for it |

The summary and the user's messages beside it become one message, since a compaction leaves several users' messages in a row and some templates refuse that.

**Still refused,** with a 400 that names them: Anthropic's own compaction, a system message's `output_config` (the SDK does not say how long it holds), `status: "running"`, and `tools` in a `configuration_update`. None of this was run against Codex or Claude Code, only against the SDKs.

**Test.** `tests/gateway/test_newer_forms.py`.
