# Braces in a reworded prompt parked a stored chat

**Who found it.** A tester of the fixes to deploys. It was a regression from 0.5.0.

**How it showed.** "Help." became "Link to orders as /orders/{id}.", and each session that had passed its chat to `stoker.restart` parked.

**Cause.** The fix for [a first field](carried-chat-sent-the-wrong-words.md) took all new braces for a field.

**Fix.** The words cannot tell, and the replay never reaches the line that formats the prompt. So when the app is loaded, `workflow/prompt_fields.py` reads its source for calls of `format`. Braces are a field only if some call that may be on that prompt has that keyword, or `**values`. Requiring `{{id}}` would have been simpler, but a prompt that is never formatted sends both braces.

**Cost.** An app whose prompts have braces is parsed once more as it loads. Doubt counts as a field, so `url.format(id=...)` on a local variable still parks such a chat.

**Test.** `test_a_chat_that_a_restart_carried_has_words_that_a_release_meant` in `tests/host/test_changed_code.py`. Its cases with a field now format it, as a real release does.
