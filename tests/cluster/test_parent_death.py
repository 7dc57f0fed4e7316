"""A child never outlives the process that started it."""

import os
import subprocess
import sys

LATE_CHILD = """
import os, sys
from stoker.system.parent_death import dying_with_parent

command = dying_with_parent(["echo", "orphan"])
if os.fork() == 0:
    sys.stdin.read()
    os.execv(command[0], command)
"""


def test_a_command_does_not_run_if_its_parent_is_dead_and_not_yet_reaped():
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-c", LATE_CHILD], text=True, **pipes) as parent:
        os.waitid(os.P_PID, parent.pid, os.WEXITED | os.WNOWAIT)
        parent.stdin.close()
        assert parent.stdout.read() == ""
        assert "the parent died" in parent.stderr.read()
