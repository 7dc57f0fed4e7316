# The import's files lost and repeated lines

**Who found it.** A tester of objects and values.

**How it showed.** A tool's appended lines were lost, and the import's header was written by every call. A full rotating log failed every call, or was rotated by each.

**Cause.** Forks copied unflushed buffers, and were killed with theirs. Each also had a log handler that still held the first file.

**Fix.** Files are flushed before the fork and after each call. A rotating handler takes a lock on its folder, and catches up with any rotation before it writes. Calling such a handler a hazard would have refused every plain class of the app.

**Cost.** Each record of a rotating log takes a few more system calls.

**Test.** `tests/sandbox/test_calls_apart.py::test_the_imports_files_and_rotating_logs_get_each_line_once`.
