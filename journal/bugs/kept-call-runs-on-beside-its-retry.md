# A stopped call ran on beside its retry

**Who found it.** A tester of objects and values.

**How it showed.** A timed-out method's thread went on paying beside the retry. A program from `os.system` survived too, while one that an older thread had started was killed.

**Cause.** The worker waited only for the method's own task, and took every new child process for the call's.

**Fix.** Each task, thread, job and program belongs to the attempt that started it. Those of a failed attempt end before it is reported, or the call is undone after 2 s. A library's own threads and tasks are spared, or a call that had merely opened a connection would always be undone.

**Cost.** A failed call that has started a lasting thread of the app's is now undone.

**Test.** `tests/sandbox/test_calls_apart.py::test_a_failure_is_reported_once_the_calls_work_has_ended`.
