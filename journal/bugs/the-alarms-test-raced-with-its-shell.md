# The test of the kernel's alarm raced with its own shell

**Who found it.** CI.

**How it showed.** The leader of a killed process group ended with status 137, and not by `SIGKILL`.

**Cause.** The kernel signals a group's members one by one. The leader was a shell that waited for `cat`. It printed "Killed", so it saw its child die and had begun to exit before its own signal came. The alarm was right, and the test was wrong.

**Fix.** The leader runs `exec cat`, so it waits for nobody. The assertions and times are unchanged.

**Test.** `tests/sandbox/test_alarm.py`.
