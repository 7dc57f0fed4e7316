# A client's text was rewritten with a new key, and other secrets reached the ledger

**Found by** a tester of objects.

**How it showed.** A note that quoted a leaked key read back with the key that replaced it. `MAX_TOKENS`, set by a method that also opened a file, was dropped. Passwords with a quote or an accent, and keys in private attributes, were stored.

**Cause.** Secrets were found and replaced in the encoded bytes, wherever the text had come from. A variable of the environment was left out by its name and by the word `open` in the function that set it.

**Fix.** Text is hidden as it is written, and only if the app has read that variable of the environment and the secret is not in the call's arguments or in text that the object already has. A secret that cannot be hidden is refused. A name alone no longer causes an omission, except for a library's attribute.

**Cost.** A method that puts a secret from a file in the environment, or loads one from a service into a global, is refused under rules 3.

**Tests:** `tests/workflow/test_whole_objects.py`.
