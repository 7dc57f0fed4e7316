# A file that a method left open was saved empty

**Who found it.** A tester of workspaces.

**How it showed.** A plain class's method wrote to a file that a reference cycle held. The call succeeded, and the file stayed empty.

**Cause.** The call's process is killed as it ends, with the text still in Python's buffer.

**Fix.** Before a directory is saved, the worker flushes every file that Python has open for writing. I first ran the collector, and the file stayed empty: it can close the raw file before the buffer that wraps it. A tester of the fix then found that a closed `gzip` file raises `AttributeError` when asked whether it is writable, which kept the call from ever ending. A file that cannot answer is now passed over.

**Cost.** Each such call passes once over the objects that its process has made. A class that keeps its failed calls, as a workspace does, is left alone: its process lives on, and closes the file as any program would.

**Test.** `test_a_file_that_is_left_open_is_saved` in `tests/workspace/test_objects.py`.
