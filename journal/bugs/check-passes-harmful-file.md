# `check` passed harmful files, and commands printed tracebacks

**Who found it.** A tester who followed the manual as a newcomer.

**How it showed.** The usage of a tenant `acme/eu` was shown to `acme`. With `directories` inside
the data folder, every durable directory failed. A folder that could not be written, a machine's
name beyond ASCII and a Latin-1 terminal each gave a traceback.

**Cause.** Validation covered none of these, and the entry point explained only Stoker's own errors.

**Fix.** Validation refuses the three settings. The entry point explains the system's errors too,
and escapes characters that the terminal lacks.

**Cost.** A tenant whose name has a slash must be renamed.

**Test.** `tests/cli/test_careful_commands.py`.
