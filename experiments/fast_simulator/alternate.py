"""Runs shell commands by turns on one core, so that a busy machine slows them all alike.

    taskset -c 0 python experiments/fast_simulator/alternate.py "COMMAND" "COMMAND" ...

It prints the last line of each. A turn is long beside the time that caches take to warm.
"""

import os
import signal
import subprocess
import sys
import time
from tempfile import TemporaryFile

TURN_S = 0.25


def main(commands):
    logs, running = [TemporaryFile("w+") for _ in commands], []  # noqa: SIM115
    for command, log in zip(commands, logs, strict=True):
        running.append(
            subprocess.Popen(command, shell=True, stdout=log, stderr=log, process_group=0)
        )
        os.killpg(running[-1].pid, signal.SIGSTOP)
    while running := [each for each in running if each.poll() is None]:
        for each in running:
            os.killpg(each.pid, signal.SIGCONT)
            time.sleep(TURN_S)
            os.killpg(each.pid, signal.SIGSTOP)
    for log in logs:
        log.seek(0)
        print(log.readlines()[-1], end="")


if __name__ == "__main__":
    main(sys.argv[1:])
