# A backup replaced a symbolic link

**Who found it.** A tester of the operator's tools.

**How it showed.** The command said that it had saved, and the link's target kept the earlier
backup.

**Cause.** The finished file was renamed over the unresolved path.

**Fix.** The path is resolved first. A pipe or a device, which the rename would also replace, is
refused.

**Cost.** None.

**Test.** `tests/cli/test_careful_commands.py`.
