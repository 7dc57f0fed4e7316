# Workspaces did not start on common Pythons

**Who found it.** A tester who followed the manual as a newcomer.

**How it showed.** On conda-forge's Python every call ended in `NotImplementedError`. In an environment made through a link, the error blamed bubblewrap.

**Cause.** That build's `posix_spawn` cannot start a session. The jail showed the two prefixes, but not the links between them.

**Fix.** The first process forks and calls `setsid` itself, and the jail has the links on the way to the interpreter.

**Cost.** A fork in place of a spawn, of a small process.

**Test.** `test_python_may_be_reached_through_links` in `tests/workspace/test_like_bash.py`. The suite has no conda Python, so that case was run only by the tester's script.
