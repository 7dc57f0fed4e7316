# A changed data file ended a host

**Who found it.** A tester of the fixes.

**How it showed.** A file that the app's import reads was edited. When the host's helper processes later died, the host exited. Release 0.5.0 carried on, with the old code and the new data.

**Cause.** [The fix for mixed releases](a-copied-release-mixed-with-the-old-one.md) could only refuse the import, and a host cannot run without it.

**Fix.** A host keeps the files that its first import of the app reads, as it keeps the code, and a later import is given those. A file that was missing stays missing. The copies are made by the process that forks workers, so they hold nothing that is hidden from agents.

[Copies were once undone](a-token-deploys-half-of-the-app.md), because an import loaded a file of notes and saved the old ones back. So a file that the first import changes, or opens to write, is taken for state, and is read from disk as in 0.5.0. A later import that was given an old copy may not open that file to write it.

**Cost.** A host holds those files in memory. It still exits if a changed file has over 64 MiB, or if only the later import writes it.

**Test.** `tests/workflow/test_mixed_releases.py`.
