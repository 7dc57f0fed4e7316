# `edit` wrote bash's warning into the file

**Who found it.** A tester of workspaces.

**How it showed.** With a locale that the machine lacked, or a `BASH_ENV` that printed, `read` gave that text as the first line, and each `edit` stored one more copy.

**Cause.** A file was read by `cat` in a bash with the user's variables, and both its outputs were taken for the file.

**Fix.** One small program reads and writes. It gets no bash and no variables, and answers on a descriptor of its own.

**Cost.** A read starts a bare Python in place of bash and `cat`.

**Test.** `test_what_bash_prints_at_its_start_stays_out_of_files` in `tests/workspace/test_like_bash.py`.
