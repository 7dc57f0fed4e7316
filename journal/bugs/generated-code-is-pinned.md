# After a restart, a tool ran the module that an earlier session had generated

**Found by** a tester of deploys.

**How it showed.** A tool wrote `generated/solution.py` in the app's folder and imported it. After a restart, code that returns 333 answered 22.

**Cause.** The file that the last call had left was copied as part of the release, and nothing noticed that a tool wrote it again. An app that
generates a module as it is imported had the same fault.

**Fix.** `workflow/edits.py`. An audit hook notes, for the whole node, each file of code that a worker writes, renames or removes, and such a file is read
from disk. A program's writes cannot be seen, so they are inferred from the time at which the call started it, or from the paths in its command line, unless the app's loaded modules have changed too.

**Tests.** `test_what_a_tool_has_written_is_not_part_of_the_release`, `test_nor_is_what_a_program_of_the_same_call_has_written`,
`test_nor_is_what_an_earlier_program_was_told_to_write`, `test_an_import_can_generate_its_own_modules`.

**Cost.** Each audited event in a sandbox's worker, such as `id()` or `open`, calls one more Python function.

**Still open.** A file that was there when the node started, that a program rewrites in one call without being told its name, and that another call imports by name, looks exactly like
a release that changes only that file (`known/test_sandboxes.py`). Counting every change made while any program runs would take such releases
for tools' work on any busy node. `invalidate_caches` is no sign, since loaders of plug-ins call it. fanotify names the writer only for root.
