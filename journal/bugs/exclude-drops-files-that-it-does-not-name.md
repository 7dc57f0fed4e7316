# `exclude` dropped files that it did not name

**Who found it.** A tester of workspaces.

**How it showed.** With `build/`, the package `src/build` and the script `scripts/build` were gone after a move. `[äö]*` also dropped `über.txt`, and `??.log` dropped `é.log`.

**Cause.** The last slash was stripped before the pattern was asked whether it had one, and patterns were matched against bytes.

**Fix.** Patterns match letters, and a last slash means a folder at the top. Matching letters also names some files that bytes did not, such as `éé.log`, and those are stored today. So in a session of earlier rules a path is left out only if both readings name it. `**/a/b` still means only the top `a/b`, since a wider meaning would drop stored files.

**Cost.** A program that relied on `cache/` at any depth now saves the deeper folders. A tester showed that a live session can so pass `max_bytes` at an upgrade. I did not keep the old reading for such sessions, since it goes on losing their files, and `TooLarge` loses nothing that was confirmed. The fixture of the directory's own tests relied on it too, and now says `**/cache/`.

**Test.** `test_a_pattern_leaves_out_only_what_it_names` in `tests/workspace/test_hidden_changes.py`.
