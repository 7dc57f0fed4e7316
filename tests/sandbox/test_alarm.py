"""The kernel's timer for a process group, by itself."""

import signal
import subprocess
import sys
import time
from contextlib import ExitStack

import pytest

from stoker.sandbox.killing import alarm
from stoker.sandbox.killing.alarm import Alarm, reserve_port
from stoker.sandbox.killing.timer import watchdog_clock

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs Linux's TCP options")


@pytest.fixture
def alarmed():
    """Gives a new group of two processes, and its alarm. Its output ends when both are dead."""
    with reserve_port() as reserved, ExitStack() as stack:

        def start(deadline):
            # A shell that waited for `cat` could see it die, and exit before its own signal came.
            command = ["sh", "-c", "exec 3<&0; cat <&3 & exec cat"]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            group = stack.enter_context(subprocess.Popen(command, process_group=0, **pipes))
            made = Alarm(reserved.getsockname()[1], group.pid, deadline)
            stack.callback(made.cancel)
            return group, made

        yield start


def test_it_kills_the_whole_group_and_never_early(alarmed):
    deadline = watchdog_clock() + 2.5
    group, _ = alarmed(deadline)
    assert group.stdout.read() == b""
    assert watchdog_clock() >= deadline
    assert group.wait() == -signal.SIGKILL


def test_one_that_is_postponed_or_cancelled_in_time_kills_nothing(alarmed):
    deadline = watchdog_clock() + 3
    (postponed, first), (cancelled, second), (left, _) = (alarmed(deadline) for _ in range(3))
    first.postpone(deadline + 600)
    second.cancel()
    if watchdog_clock() >= deadline:
        pytest.skip("the machine stalled")
    assert left.wait() == -signal.SIGKILL
    time.sleep(1)
    assert (postponed.poll(), cancelled.poll()) == (None, None)


def test_where_a_socket_cannot_be_made_deaf_it_is_refused_and_kills_nothing(alarmed, monkeypatch):
    monkeypatch.setattr(alarm, "_IP_MINTTL", alarm.socket.IP_TTL)
    with pytest.raises(OSError, match="cannot be kept waiting"):
        alarmed(watchdog_clock() + 600)
