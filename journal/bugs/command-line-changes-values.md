# The command line rounded numbers and changed text

**Found by** a tester of clients.

**How it showed.** `stoker start --file` turned 12345678901234567.89 into 12345678901234568. `stoker result > file` wrote each carriage
return as `\u000d`. `start v=a v=b` took the last.

**Cause.** The file was decoded through doubles and written again. Control characters were escaped whatever the output was.

**Fix.** Each argument of the file is sent as it is spelt. Text is escaped only for a terminal. A repeated name is a usage error.

**Tests.** `tests/cli/test_arguments.py`, and `test_text_reaches_a_file_as_it_is`.

**Cost.** Text that is piped to a terminal by another program is no longer escaped.
