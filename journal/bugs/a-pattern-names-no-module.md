# After `sed -i pkg/*.py`, a later call imported the old code

**Found by** a tester of tools. It was a regression of pinning a node's code.

**How it showed.** A tool ran a shell command that rewrote modules of the app through a pattern. A later call imported one, and got the
node's old copy with no error. So it did if the file was named after the 200th word, after a `cd`, or was replaced by a symbolic link.

**Cause.** A program's writes are not seen, so they are inferred from the names in its command line. Only literal paths from the working
directory were read, and only the first 200 words. A replaced link was marked under its own name and looked up under its target's.

**Fix.** Every word is read, from the working directory and from each of the app's folders that the command names. A pattern is expanded if
it starts in one of the app's folders. A link is looked up under both names.

**What I weighed.** One rule would replace all the reading of names: a file that changed while any tool's program ran is a tool's work. But
on a busy node some program always runs, so every release that changes only late imports would be let in. That is the worse fault.
`fanotify` names the writer's process only to a privileged listener. So a program that is not told the file's name remains a known issue.

**A regression of the fix,** found by a tester of it: the `*` of an SQL query matched every module in the app's folder, so a release was let
in. In a folder that is searched for modules, a pattern now counts only if it ends as a file of code does.

**Tests.** `test_nor_is_what_an_earlier_program_was_told_to_write` and `WRITES` in `tests/sandbox/test_deploys.py`.

**Cost.** Starting a program costs a `stat` for each distinct word of its command line, for each of the app's folders that it names.
