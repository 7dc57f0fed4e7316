# One text for `Path | str` changed a whole event, or made it unreadable

**Found by** a tester of values. It was a regression from d55a3f3, and no release has it.

**How it showed.** An event had `file: Path | str` holding `"a.py"`. `next_event` refused it if it also had a set such as `{9, 10}`, or if the
reader left out a field. Otherwise a `Decimal` or a time in another field's union with `str` silently arrived as text.

**Cause.** To keep an event's text from becoming another member of its union, the reader read the whole event again as `literal`, and kept
the result only if it was written as the same JSON. Any text fits `Path` or `bytes`, so that was the usual case for them.

**Fix.** That change is undone, with its note. Sorting sets would have mended only the first refusal, since `literal` holds for a whole value.

**Test.** `tests/workflow/test_text_in_unions.py`.

**Cost.** An event's `"007"` for `Decimal | str` becomes a number again (`open-values.md`). That changes only the field whose type is in
doubt, and putting `str` first avoids it.
