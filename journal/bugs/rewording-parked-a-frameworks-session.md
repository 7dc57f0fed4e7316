# Rewording a prompt parked a framework's session

**Who found it.** A tester of upgrades.

**How it showed.** A session parked if it had passed its history, with the old words, to `stoker.restart`. It also parked if an unused prompt with the same words was reworded.

**Cause.** A framework makes plain text of a prompt, so today's words decided which name went into the fingerprint.

**Fix.** When a framework's call does not match its entry, `workflow/rewording.py` tries what its instructions may have been: plain text, or any prompt if the words are now nobody's. Words that several prompts share get a mark of their own. Recording the name at each first call would have been exact, but costs a record for each conversation, and helps no session from 0.5.0.

**Cost.** Nothing until a call mismatches. Replacing a prompt with plain text now passes as a rewording. In older sessions, so does replacing it with another prompt.

**Test.** `tests/integrations/test_reworded_prompts.py`.
