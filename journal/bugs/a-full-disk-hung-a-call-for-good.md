# A disk that was full for a moment hung a call for good

**Who found it.** A tester of the core, in two runs of random faults out of two.

**How it showed.** A call that needed a new directory never ended, and nothing was logged.

**Cause.** The probe of the file system's times, which was new, raised between the making of the folder and that of its scanner. The clean-up expected both or neither, and raised in a task whose result nobody read.

**Fix.** The folder counts as made only once it has its scanner. Any other error in such a task is now an internal error, and its call runs again.

**Cost.** None.

**Test.** `test_a_disk_that_is_full_for_a_moment_only_delays_a_call` and `test_an_error_in_copying_a_directory_hangs_no_call`.
